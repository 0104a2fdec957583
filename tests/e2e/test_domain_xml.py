"""What a domain may have without an entry in guests.allow, and the command that lists the rest."""

import tomllib

import pytest
from domains import Fleet, disk, xml
from harness import needs_root, wait_for
from test_domain_devices import CHANNEL, UEFI
from test_domain_disks import SOURCE, image, qcow2
from test_domain_refusals import OTHERS, refusals_of_dry_run

pytestmark = [needs_root, pytest.mark.long]

SECRET = "00000000-0000-4000-8000-000000000001"
LOG = "<serial type='pty'><log file='/var/log/libvirt/qemu/{}.log'/></serial>"
AGENT = CHANNEL.replace(
    "<target", "<source mode='bind' path='/var/lib/libvirt/qemu/{}.agent'/><target"
)
TELNET = """<serial type='tcp'><source mode='bind' host='127.0.0.1' service='4555'/>
    <protocol type='telnet'/></serial>"""
TAP = "<interface type='bridge'><source bridge='guests'/><target dev='web-eth0'/></interface>"
VNC = "<graphics type='vnc' port='5999' autoport='no' listen='127.0.0.1'/>"
OPTIONAL = """<disk type='file' device='cdrom'><target dev='hdc'/>
    <source file='/var/lib/libvirt/boot/setup.iso' startupPolicy='optional'/></disk>"""


def encrypted_disk(lab, fleet):
    for host in fleet.uris:
        secret = fleet.connection(host).secretDefineXML(f"<secret><uuid>{SECRET}</uuid></secret>")
        secret.setValue(b"example")
    options = (
        "encrypt.format=luks,encrypt.key-secret=s,encrypt.iter-time=10,encrypt.hash-alg=sha512"
    )
    plain = qcow2(lab, "luks", "--object", "secret,id=s,data=example", "-o", options)
    key = f"<encryption format='luks'><secret type='passphrase' uuid='{SECRET}'/></encryption>"
    return plain.replace("</disk>", key + "</disk>")


def variables_on(lab, host):
    return lab.layout.host(host).libvirt / "lib/libvirt/qemu/nvram/first_VARS.fd"


def start_renamed(fleet):
    domain = fleet.connection(SOURCE).defineXML(xml("first").replace("</os>", UEFI))
    domain.create()
    domain.destroy()
    domain.rename("renamed")
    fleet.domain(SOURCE, "renamed").create()


def test_what_is_a_domains_own_needs_no_entry(lab):
    fleet = Fleet(lab)
    for host in fleet.uris:  # as libvirt's package does
        (lab.layout.host(host).libvirt / "log/libvirt/qemu").mkdir(parents=True, exist_ok=True)
    image(lab.layout.guests / "base.img", "")
    image(lab.layout.host(SOURCE).libvirt / "lib/libvirt/boot/setup.iso", "")
    cases = {
        "log": LOG.format("log-serial") + AGENT.format("log") + TELNET + TAP,
        "luks": encrypted_disk(lab, fleet) + "<console type='stdio'/>",
        "optional": OPTIONAL,
        "Mail, old": qcow2(lab, "mail, old", "-b", "../guests/base.img", "-F", "raw") + CHANNEL,
    }
    for name, devices in cases.items():
        fleet.start(SOURCE, name, devices=devices)
    start_renamed(fleet)
    for host in OTHERS:
        image(variables_on(lab, host), "the keys of a domain that has left")
    wait_for(lambda: len(fleet.running()) == len(cases) + 1)
    fleet.drain("r01", "--dry-run")
    fleet.drain("r01")
    for name in (*cases, "renamed"):
        ((host, copy),) = fleet.copies(name).items()
        assert host in OTHERS and copy.state == "running"
    (left,) = (lab.layout.host(host).libvirt / "lib/libvirt/gangway/left").iterdir()
    assert b"the keys" in left.read_bytes()
    assert b"the keys" not in variables_on(lab, host).read_bytes()


def test_what_a_neighbour_has_is_refused_by_the_dry_run(lab):
    fleet = Fleet(lab)
    cases = {"w": AGENT.format("web-1"), "web": LOG.format("web-1"), "tap": TAP, "vnc": VNC}
    cases["idle-tap"] = idle = TAP.replace("web-eth0", "first-eth0")
    for host in OTHERS:
        fleet.start(host, "web-1", devices=cases["w"] + TAP + VNC)
        fleet.connection(host).defineXML(xml("first", devices=idle).replace("</os>", UEFI))
    for name, devices in cases.items():
        fleet.start(SOURCE, name, devices=devices)
    start_renamed(fleet)
    wait_for(lambda: list(fleet.running().values()).count(SOURCE) == len(cases) + 1)
    refusals = refusals_of_dry_run(fleet)
    for name in (*cases, "renamed"):
        assert "belongs to this host's domain" in refusals[name]


def test_the_doctor_prints_all_the_entries_that_are_needed(lab):
    fleet = Fleet(lab)
    for host in fleet.uris:
        image(lab.layout.host(host).libvirt / 'lib/a "b".iso', "")
    fleet.start(SOURCE, "slirp", "<seclabel type='none'/>", "<interface type='user'/>")
    fleet.start(
        SOURCE, "cd", devices=disk('/var/lib/a "b".iso').replace("</disk>", "<readonly/></disk>")
    )
    fleet.wait_until_listed({"slirp": SOURCE, "cd": SOURCE})
    assert refusals_of_dry_run(fleet).keys() == {"slirp", "cd"}
    entries = tomllib.loads(lab.gangway("doctor", "--allow").stdout)["allow"]
    assert entries == ['/var/lib/a "b".iso', "devices/interface[user]", "domain/seclabel[none]"]
    fleet.configure(OTHERS, "guests", allow=entries)
    fleet.drain("r01")

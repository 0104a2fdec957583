"""`gangway drain --move-definitions`: a shut-off domain ends on exactly one host, and whole."""

import concurrent.futures
import json
import subprocess
import threading

import libvirt
import pytest
from domains import NOVA, TPM, Fleet, disk, xml
from harness import needs_root, wait_for
from libvirt_relay import CONFIRM, relay_calls
from test_domain_definitions import UEFI
from test_domain_firmware import ENTRY, variables_on, with_a_variable
from test_domain_unsettled import start_when_settled
from virt import Copy, move_files

pytestmark = needs_root

SOURCE, DESTINATION = "r01-h01", "r02-h02"
DEFINE, SET_AUTOSTART, UNDEFINE, BEGIN = 11, 29, 231, 302  # libvirt's procedures
SHUT_OFF = Copy("shut off", True, True)
# `virsh define` waits for no job, so nothing can keep it out.
TOO_LATE = [pytest.mark.known_issue, pytest.mark.slow, pytest.mark.xfail(reason="no lock")]


def define(fleet, name, more="", devices="", host=SOURCE):
    return fleet.connection(host).defineXML(xml(name, more, devices))


def define_with_firmware(fleet):
    """Returns its TPM's certificate."""
    own = variables_on(fleet.lab, SOURCE)
    own.parent.mkdir(parents=True, exist_ok=True)
    definition = xml("uefi", devices=TPM).replace("</os>", UEFI)
    domain = fleet.connection(SOURCE).defineXML(definition)
    domain.setAutostart(True)
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    domain.destroy()
    own.write_bytes(with_a_variable())
    subprocess.run(["sync", "--file-system", own], check=True)
    return fleet.tpm_certificate(SOURCE, "uefi")


def assert_starts_whole(fleet, host, certificate):
    start_when_settled(fleet.domain(host, "uefi"))
    assert ENTRY in variables_on(fleet.lab, host).read_bytes()
    assert fleet.tpm_certificate(host, "uefi") == certificate


def drain(fleet, *options, status=0):
    return json.loads(fleet.drain("r01", "--move-definitions", "--json", *options, status=status))


def test_a_definition_moves_with_its_autostart_its_variables_and_its_tpm(lab):
    fleet = Fleet(lab, tpms=True, system_disk=True)
    certificate = define_with_firmware(fleet)
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    (planned,) = drain(fleet, "--dry-run")["definitions"]
    assert planned["destination"] and fleet.copies("uefi") == {SOURCE: SHUT_OFF}

    report = drain(fleet)
    (moved,) = report["definitions"]
    assert fleet.copies("uefi") == {moved["destination"]: SHUT_OFF}
    assert report["moves"]["guests"] == report["moves"]["committed"] == 1
    assert report["safe_to_switch_off"] and not report["inactive_domains"] + report["lost"]
    assert list(lab.vms()) == ["web"]
    assert_starts_whole(fleet, moved["destination"], certificate)


def test_a_definition_that_would_not_be_whole_stays_with_the_reason(lab):
    fleet = Fleet(lab)
    shared, own = lab.layout.guests, lab.layout.host(SOURCE).libvirt / "lib/libvirt"
    shared.mkdir(exist_ok=True)

    def overlay(name, base):
        options = ["-q", "-f", "qcow2", "-u", "-F", "raw", "-b", base]
        subprocess.run(["qemu-img", "create", *options, shared / name, "1M"], check=True)
        return disk(shared / name).replace("'raw'", "'qcow2'")

    for host in fleet.uris:  # the same path and content, but another file
        (lab.layout.host(host).libvirt / "lib/libvirt/image").write_bytes(bytes(1 << 20))
    (shared / "base").write_bytes((own / "image").read_bytes())
    define(fleet, "good", devices=overlay("good", shared / "base"))
    define(fleet, "local", devices=disk("/var/lib/libvirt/image"))
    define(fleet, "based", devices=overlay("based", "/var/lib/libvirt/image"))
    define(fleet, "managed", more=NOVA)
    fleet.start(SOURCE, "saved").managedSave()
    spare = define(fleet, "spare")
    fleet.connection(DESTINATION).defineXML(spare.XMLDesc()).create()
    fleet.wait_until_listed({"spare": DESTINATION})

    expected = {
        "good": "",
        "local": "is not shared",
        "based": "/image is not shared",
        "managed": "Nova",
        "saved": "managed save",
    }
    for options in (["--dry-run"], []):
        report = drain(fleet, *options, status=3)
        reasons = {each["guest"]: each["reason"] for each in report["definitions"]}
        assert reasons.keys() == expected.keys() and reasons["good"] == ""
        assert all(expected[name] in reason for name, reason in reasons.items()), reasons
    assert report["safe_to_switch_off"] and len(report["inactive_domains"]) == 5
    for name in expected:
        assert (list(fleet.copies(name)) == [SOURCE]) == (name != "good")


@pytest.mark.parametrize(
    "host, procedure, command",
    [
        (DESTINATION, DEFINE, "edit"),
        (DESTINATION, DEFINE, "undefine"),
        (SOURCE, UNDEFINE, "undefine"),
        pytest.param(SOURCE, CONFIRM, "define", marks=TOO_LATE),
    ],
)
def test_a_command_at_the_source_in_mid_move_holds_or_is_reported(lab, host, procedure, command):
    fleet = Fleet(lab)
    domain = define(fleet, "off")
    lab.gangway("cordon", "r02-h01")
    given = threading.Event()

    def give_first(called, message):
        if (called, procedure) == (CONFIRM, UNDEFINE):
            return bytes(4)  # libvirtd closes the connection, which ends the job
        if called == procedure and not given.is_set():
            given.set()
            if command == "edit":
                domain.setMetadata(libvirt.VIR_DOMAIN_METADATA_TITLE, "new", None, None)
            elif command == "define":
                edited = domain.XMLDesc().replace("</name>", "</name><title>new</title>")
                domain.connect().defineXML(edited)
            else:
                domain.undefine()
        return message

    relay_calls(lab, fleet, host, give_first)
    drain(fleet)
    wait_for(lambda: not move_files(lab))
    assert given.is_set()
    if command != "undefine":
        assert "<title>new</title>" in fleet.domain(DESTINATION, "off").XMLDesc()
    elif host == DESTINATION:
        assert fleet.copies("off") == {}
    else:
        assert list(fleet.copies("off")) == [DESTINATION]
        wait_for(lambda: f"`virsh undefine` it on {DESTINATION}" in lab.gangway("events").stdout)


@pytest.mark.long
def test_a_command_at_the_source_fails_after_the_handover(lab):
    fleet = Fleet(lab)
    domain, given = define(fleet, "off"), []
    edit = lambda: domain.setMetadata(libvirt.VIR_DOMAIN_METADATA_TITLE, "new", None, None)
    threads = concurrent.futures.ThreadPoolExecutor(3)

    def give_first(called, message):
        if called in (CONFIRM, UNDEFINE) and not given:
            given.extend(map(threads.submit, (edit, domain.create, domain.undefine)))
            concurrent.futures.wait(given, 1)  # they would succeed now, if nothing held them
        return message

    relay_calls(lab, fleet, SOURCE, give_first)
    (moved,) = drain(fleet)["definitions"]
    assert [type(each.exception(120)) for each in given] == [libvirt.libvirtError] * 3
    assert list(fleet.copies("off")) == [moved["destination"]]
    assert not (lab.layout.host(SOURCE).libvirt / "etc/qemu/off.xml").exists()


@pytest.mark.long
@pytest.mark.parametrize(
    "host, procedure, fault, target",
    [
        (DESTINATION, SET_AUTOSTART, "power-loss", DESTINATION),
        (SOURCE, CONFIRM, "power-loss", DESTINATION),
        *(
            pytest.param(host, procedure, fault, target, marks=pytest.mark.slow)
            for host, procedure in [
                (DESTINATION, DEFINE),
                (DESTINATION, SET_AUTOSTART),
                (SOURCE, BEGIN),
                (SOURCE, CONFIRM),
            ]
            for fault, target in [
                ("power-loss", SOURCE),
                ("kill", SOURCE),
                ("kill", DESTINATION),
                ("kill", "coordinator"),
            ]
        ),
    ],
)
def test_a_crash_leaves_it_on_one_host(lab, host, procedure, fault, target):
    fleet = Fleet(lab, tpms=True, system_disk=True)
    certificate = define_with_firmware(fleet)
    lab.gangway("cordon", "r02-h01")
    reached, released = threading.Event(), threading.Event()

    def hold(called, message):
        if called == procedure and not reached.is_set():
            reached.set()
            released.wait()
        return message

    relay_calls(lab, fleet, host, hold)
    config = lab.layout.host(host).config  # the relay's socket does not outlast a loss of power
    config.write_text(
        config.read_text().replace("qemu+unix:///system?socket=/run/relay", "qemu:///system")
    )
    first = lab.start_drain("r01", "--move-definitions")
    assert reached.wait(120)
    if procedure != CONFIRM:  # then it would wait for the job, as in the test above
        with pytest.raises(libvirt.libvirtError, match="Gangway may have moved"):
            fleet.domain(SOURCE, "uefi").create()
    fleet.cut_power(target, fault, confirm=False)
    released.set()
    lab.command("undo")
    for each in fleet.uris:
        fleet.wait_for_libvirtd(each)
    first.wait(300)
    wait_for(lambda: not move_files(lab))
    (keeper,) = fleet.copies("uefi")
    # Its autostart starts it if the host that boots has won. A source may win until the handover.
    running, is_committed = Copy("running", True, True), procedure == CONFIRM
    expected = {
        ("power-loss", DESTINATION, True): [running],
        ("power-loss", SOURCE, False): [running, SHUT_OFF],
    }.get((fault, target, is_committed), [SHUT_OFF])
    wait_for(lambda: fleet.copy(keeper, "uefi") in expected)
    if fleet.copy(keeper, "uefi") == running:
        fleet.domain(keeper, "uefi").destroy()
    assert_starts_whole(fleet, keeper, certificate)

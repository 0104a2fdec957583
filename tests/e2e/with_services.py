"""Linux guests that use a real Ceph, and a real switch of DPDK. tests/libvirt/services runs it."""

import base64
import contextlib
import os
import subprocess
import tomllib
import uuid

import pytest
from domains import Fleet
from gangway_lab import qemu_guests
from harness import wait_for
from stress import Network
from test_domain_refusals import OTHERS, refusals_of_dry_run
from virt import libvirtd_of, linux

SOURCE, NAME = "r01-h01", "linux-0001"
NETWORK = "10.231.0"
RBD = f"""<disk type='network'><driver type='raw' cache='writeback'/><target dev='vdb'/>
    <auth username='guests'><secret type='ceph' usage='guests key'/></auth>
    <source protocol='rbd' name='images/one'><host name='{NETWORK}.1'/></source></disk>"""
SECRET = "<secret><usage type='ceph'><name>guests key</name></usage></secret>"
CEPH_CONF = """[global]
fsid = {id}
mon_host = {network}.1
public_addr = {network}.1
keyring = {folder}/keyring
run_dir = {folder}
log_file = {folder}/$name.log
mon_cluster_log_to_file = false
mon_data = {folder}/mon
mon_data_avail_crit = 1
osd_data = {folder}/osd
osd_objectstore = memstore
osd_pool_default_size = 1
osd_crush_chooseleaf_type = 0
"""


def run(*words):
    return subprocess.check_output(list(map(str, words)), text=True, timeout=120)


@pytest.fixture
def serve(lab):
    """Starts a program, which ends with the test."""
    with contextlib.ExitStack() as stack:

        def start(*words):
            process = stack.enter_context(
                subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE)
            )
            stack.callback(process.kill)
            return process

        yield start


def network_of(pid):
    return "nsenter", "--net", "--target", pid


def boot_again(fleet, edit):
    domain = fleet.domain(SOURCE, NAME)
    domain.destroy()
    fleet.connection(SOURCE).defineXML(edit(domain.XMLDesc())).create()
    assert_works(fleet.lab)


def assert_works(lab):
    before = len(qemu_guests.checks(lab.layout, NAME))
    wait_for(lambda: len(qemu_guests.checks(lab.layout, NAME)) > before + 3)
    assert "FAILED" not in lab.layout.guest_console(NAME).read_text()


def allow_what_is_needed(fleet):
    entries = tomllib.loads(fleet.lab.gangway("doctor", "--allow").stdout)["allow"]
    fleet.configure(list(fleet.uris), "guests", allow=entries)


def drain_and_drain_back(fleet, check):
    for here, there in ("r01", "r02"), ("r02", "r01"):
        fleet.lab.gangway("uncordon", there)
        fleet.drain(here)
        pause, resume = fleet.lab.log(NAME)[-2:]
        assert resume["host"].startswith(there) and pause["sha256"] == resume["sha256"]
        assert_works(fleet.lab)
        check()


def start_ceph(lab, serve):
    """One monitor and one OSD, in a network of their own. Returns its process, and how to enter."""
    holder = serve("unshare", "--net", "cat").pid
    wait_for(lambda: os.readlink(f"/proc/{holder}/exe").endswith("/cat"))
    inside = *network_of(holder), lab.layout.host(SOURCE).enter
    run(*inside, "ip", "link", "set", "lo", "up")
    run(*inside, "ip", "link", "add", "name", "storage", "up", "type", "bridge")
    run(*inside, "ip", "address", "add", f"{NETWORK}.1/24", "dev", "storage")
    folder, id = lab.folder / "ceph", uuid.uuid4()
    (folder / "osd").mkdir(parents=True)
    (folder / "conf").write_text(CEPH_CONF.format(id=id, network=NETWORK, folder=folder))
    inside += "env", f"CEPH_CONF={folder}/conf"
    (folder / "keyring").touch()
    users = dict.fromkeys(["mon.", "client.admin", "osd.0"], "allow *")
    for user, rights in (users | {"client.guests": "profile rbd"}).items():
        caps = "--cap", "mon", rights, "--cap", "osd", rights
        run(*inside, "ceph-authtool", folder / "keyring", "--gen-key", "-n", user, *caps)
    run(*inside, "ceph-mon", "-i", "a", "--mkfs")
    serve(*inside, "ceph-mon", "-f", "-i", "a", "--keyring", folder / "mon/keyring")
    run(*inside, "ceph", "osd", "create", id)
    run(*inside, "ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", id)
    serve(*inside, "ceph-osd", "-f", "-i", 0)
    run(*inside, "ceph", "osd", "pool", "create", "images", 1)
    run(*inside, "rbd", "create", "images/one", "--size", "16M")
    return holder, inside


def test_a_guest_on_ceph_moves_and_the_dry_run_finds_a_wrong_key_or_no_route(lab, serve):
    fleet = Fleet(lab, hosts=(2, 2), guests=[linux("steady")])
    ceph, inside = start_ceph(lab, serve)
    key = base64.b64decode(run(*inside, "ceph", "auth", "get-key", "client.guests"))
    networks, secrets = set(), {}

    def connect(host):
        """In the lab, a rack's daemons share a network, and each host's domains have another."""
        for pid in (lab.hosts()[host]["pid"], libvirtd_of(lab, host)):
            if (network := os.readlink(f"/proc/{pid}/ns/net")) in networks:
                continue
            networks.add(network)
            number = len(networks) + 1
            link = f"link add to{number} master storage up type veth peer name ceph netns {pid}"
            run(*network_of(ceph), "ip", *link.split())
            run(*network_of(pid), "ip", "address", "add", f"{NETWORK}.{number}/24", "dev", "ceph")
            run(*network_of(pid), "ip", "link", "set", "ceph", "up")

    for host in fleet.uris:
        secrets[host] = fleet.connection(host).secretDefineXML(SECRET)
        secrets[host].setValue(key[:-4] + b"else" if host in OTHERS else key)
        if host not in OTHERS:
            connect(host)
    writes = " lab_own_disk=/dev/vdb</cmdline>"
    boot_again(
        fleet, lambda xml: xml.replace("<devices>", "<devices>" + RBD).replace("</cmdline>", writes)
    )
    allow_what_is_needed(fleet)
    assert "gets no answer from Ceph" in refusals_of_dry_run(fleet)[NAME]
    for host in OTHERS:
        connect(host)
    assert "cannot open Ceph's pool images" in refusals_of_dry_run(fleet)[NAME]
    for host in OTHERS:
        secrets[host].setValue(key)
    has_written = lambda: fleet.domain(fleet.running()[NAME], NAME).blockStats("vdb")[2]
    drain_and_drain_back(fleet, lambda: wait_for(has_written))


def test_a_guest_that_receives_through_vhost_user_moves(lab, serve):
    fleet = Fleet(lab, hosts=(2, 2), guests=[linux("steady")])
    core = min(os.sched_getaffinity(0))  # each switch polls
    for host in fleet.uris:
        inside = *network_of(libvirtd_of(lab, host)), lab.layout.host(host).enter
        options = (
            f"--no-huge --no-pci --no-shconf --log-level=4 -m 128 --lcores (0,1)@{core}".split()
        )
        ports = "--vdev=net_vhost0,iface=/run/port.sock", "--vdev=net_tap0,iface=switch"
        serve(*inside, "dpdk-testpmd", *options, *ports, "--", "--total-num-mbufs=4096")
        wait_for((lab.layout.host(host).libvirt_run / "port.sock").exists)
        wait_for(lambda: "switch" in run(*inside, "ip", "link"))
        run(*inside, "ip", "link", "set", "switch", "master", "guests", "up")

    def with_vhost_user(xml):
        backing = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
        xml = xml.replace("<devices>", backing + "<devices>").replace("'bridge'>", "'vhostuser'>")
        # An emulated QEMU crashes if such a device has MSI-X.
        xml = xml.replace("<driver name='qemu'/>", "").replace("</cmdline>", " pci=nomsi</cmdline>")
        return xml.replace("bridge='guests'", "type='unix' path='/run/port.sock' mode='client'")

    boot_again(fleet, with_vhost_user)
    assert "/run/port.sock" in refusals_of_dry_run(fleet)[NAME]
    allow_what_is_needed(fleet)
    echo = Network(lab)

    def echoes_more():
        before = echo.count()
        wait_for(lambda: echo.count() > before)
        assert echo.intact

    echoes_more()
    drain_and_drain_back(fleet, echoes_more)

"""Domains belong to libvirt: what others do with them is noticed, and is never undone."""

import json
import signal

import libvirt
import pytest
from domains import NOVA, Fleet, disk, xml
from gangway_lab import linux, processes
from harness import needs_root, wait_for
from virt import Copy, libvirtd_of

pytestmark = needs_root

SOURCE, FIRST, SECOND = "r01-h01", "r02-h01", "r02-h02"
RUNNING, SHUT_OFF = Copy("running", True, False), Copy("shut off", True, False)
PLUGGABLE = """<maxMemory slots='2' unit='MiB'>512</maxMemory>
    <cpu><numa><cell cpus='0' memory='32' unit='MiB'/></numa></cpu>"""
DIMM = "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>"
MIGRATE = (
    libvirt.VIR_MIGRATE_LIVE
    | libvirt.VIR_MIGRATE_PEER2PEER
    | libvirt.VIR_MIGRATE_TUNNELLED
    | libvirt.VIR_MIGRATE_PERSIST_DEST
    | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
)


@pytest.mark.long
def test_what_others_do_is_noticed_and_stands_even_if_no_daemon_saw_it(lab):
    fleet = Fleet(lab)
    names = "stopped restarted suspended migrated renamed".split()
    domains = {name: fleet.start(SOURCE, name) for name in names}
    domains["grown"] = fleet.start(SOURCE, "grown", PLUGGABLE)
    fleet.wait_until_listed(dict.fromkeys(domains, SOURCE))
    lab.gangway("vm", "label", "restarted", "--tenant", "acme", "--isolated")
    lab.gangway("vm", "label", "restarted", "--group", "db")  # which leaves it isolated
    assert "virsh" in lab.gangway("vm", "delete", "stopped", status=1).stderr

    lab.command("strike", "kill", SOURCE)
    for name in ("stopped", "restarted", "renamed"):
        domains[name].destroy()
    domains["renamed"].rename("new name ü")
    for name in ("restarted", "renamed"):
        domains[name].create()
    domains["suspended"].suspend()
    domains["grown"].attachDevice(DIMM)
    domains["migrated"].migrateToURI3(fleet.uris[FIRST], {}, MIGRATE)
    lab.command("undo", "kill")

    renamed = wait_for(lambda: [name for name in lab.vms() if name.startswith("new_name")])[0]
    leaving = dict.fromkeys(["restarted", "suspended", "grown", renamed], SOURCE)
    fleet.wait_until_listed(leaving | {"migrated": FIRST})
    wait_for(lambda: lab.vms()["grown"]["memory_bytes"] == 160 << 20)
    labels = lab.vms()["restarted"]
    assert (labels["tenant"], labels["isolated"], labels["group"]) == ("acme", True, "db")

    said = fleet.drain("r01")
    assert f"stopped on {SOURCE}" in said and "Safe to switch off" in said
    now = fleet.running()
    assert fleet.copies("stopped") == {SOURCE: SHUT_OFF}
    assert fleet.copies("suspended") == {now["suspended"]: Copy("paused", True, False)}
    assert fleet.copies("new name ü") == {now[renamed]: RUNNING}
    assert fleet.domain(now["grown"], "grown").maxMemory() == 160 << 10
    assert lab.vms()["restarted"]["tenant"] == "acme"

    # The answer is libvirt's: this domain also runs on another host.
    drain = json.loads(lab.gangway("drains", "list", "--json").stdout)[0]["id"]
    fleet.connection(SOURCE).createXML(fleet.domain(FIRST, "migrated").XMLDesc())
    said = lab.gangway("drains", "watch", drain, status=3).stdout
    assert f"NOT safe to switch off: r01, because libvirt on {SOURCE} runs the domain" in said


@pytest.mark.long
def test_a_domain_with_a_disk_that_arrived_suspended_survives_the_next_drain(lab):
    """QEMU 7.2 crashes if it is asked to save that domain. Later ones may move it."""
    fleet = Fleet(lab, hosts=(2, 2))
    image = lab.layout.guests / "disk"
    image.write_bytes(bytes(1 << 16))
    fleet.start(SOURCE, "web", devices=disk(image)).suspend()
    fleet.wait_until_listed({"web": SOURCE})
    fleet.drain("r01")
    lab.gangway("uncordon", "r01")

    refused = lab.start_drain("r02").wait(300) != 0
    ((host, copy),) = fleet.copies("web").items()
    assert copy == Copy("paused", True, False)
    if refused:
        assert "virsh resume" in lab.gangway("drains", "report", status=3).stdout
        fleet.domain(host, "web").resume()
        fleet.domain(host, "web").suspend()
        fleet.drain("r02")


@pytest.mark.long
def test_namesakes_are_told_apart_and_never_meet(lab):
    fleet = Fleet(lab)
    fleet.start(FIRST, "web")
    fleet.wait_until_listed({"web": FIRST})
    uuid = fleet.start(SOURCE, "web").UUIDString()
    wait_for(lambda: len(fleet.running()) == 2)
    second, first = sorted(fleet.running(), key=fleet.running().get)
    assert lab.vms()[second]["uuid"] == uuid
    transient = fleet.connection(SOURCE).createXML(xml("transient"))
    fleet.wait_until_listed({first: FIRST, second: SOURCE, transient.name(): SOURCE})

    fleet.drain("r01")
    assert fleet.copies("web") == {FIRST: RUNNING, SECOND: RUNNING}
    assert fleet.domain(SECOND, "web").UUIDString() == uuid
    assert list(fleet.copies("transient").values()) == [Copy("running", False, False)]
    assert lab.vms()[second]["host"] == SECOND


def test_the_firmware_of_two_domains_crosses_once_and_the_report_adds_up(lab):
    fleet = Fleet(lab)
    for name in ("one", "two"):
        fleet.start(SOURCE, name)
    fleet.wait_until_listed({"one": SOURCE, "two": SOURCE})
    for name in ("one", "two"):
        fleet.domain(SOURCE, name).suspend()  # so that nothing in those blocks changes

    fleet.drain("r01")
    drain = json.loads(lab.gangway("drains", "report", "--json").stdout)["drain"]
    assert int(drain["pages"]["with_device_state"]) == 0
    assert int(drain["resent"]) == 0
    savings = {key: int(value) for key, value in drain["savings"].items()}
    saved = savings["zero_bytes"] + savings["host_bytes"] + savings["rack_bytes"]
    crossed = 4096 * int(drain["pages"]["crossed"])
    assert saved + crossed == savings["memory_bytes"] + savings["rewritten_bytes"]


def test_the_dry_run_says_why_each_domain_must_stay_and_the_drain_agrees(lab):
    fleet = Fleet(lab)
    shared, partly = lab.layout.guests / "shared", "/var/lib/only-here"
    shared.mkdir()
    for host, folder in ((SOURCE, partly), *((host, "/var/lib/own") for host in fleet.uris)):
        linux.tool(lab.layout.host(host).enter, "mkdir", folder)
    for folder in (shared, partly, "/var/lib/own"):
        linux.tool(lab.layout.host(SOURCE).enter, "truncate", "-s", "1M", f"{folder}/disk")
    in_network = ("nsenter", "--net", "--target", str(libvirtd_of(lab, SOURCE)))
    linux.tool(*in_network, "ip", "link", "add", "rare", "type", "bridge")
    bridge = "<interface type='bridge'><source bridge='rare'/><model type='virtio'/></interface>"
    folder = f"<filesystem><source dir='{shared}'/><target dir='t'/></filesystem>"
    cases = {
        "nova": (NOVA, "", "OpenStack Nova manages it"),
        "bridged": ("", bridge, "has no bridge rare"),
        "missing": ("", disk(f"{partly}/disk"), f"has no {partly}"),
        "unshared": ("", disk("/var/lib/own/disk"), "/var/lib/own is not shared"),
        "passed": ("", folder, "passed through"),
    }
    for name, (more, devices, _) in cases.items():
        fleet.start(SOURCE, name, more, devices)
    fleet.start(SOURCE, "free", devices=disk(shared / "disk"))
    fleet.wait_until_listed(dict.fromkeys([*cases, "free"], SOURCE))

    plan = json.loads(fleet.drain("r01", "--dry-run", "--json", status=3))
    foretold = {move["guest"]: move["refused"] for move in plan["moves"]}
    assert foretold.pop("free") == ""
    for name, (_, _, reason) in cases.items():
        assert reason in foretold[name]
    drain = json.loads(fleet.drain("r01", "--json", status=3))
    assert {each["guest"]: each["reason"] for each in drain["refusals"]} == foretold
    assert (drain["moves"]["committed"], drain["moves"]["aborted"]) == (1, 0)
    for name in cases:
        assert fleet.copies(name) == {SOURCE: RUNNING}


@pytest.mark.long
def test_a_libvirtd_that_hangs_or_restarts_holds_up_only_its_own_host(lab):
    fleet = Fleet(lab, hosts=(2, 2, 2))
    fleet.start(SOURCE, "web")
    fleet.start(FIRST, "resident")
    fleet.wait_until_listed({"web": SOURCE, "resident": FIRST})
    lab.command("strike", "kill-libvirtd", SOURCE)
    lab.command("undo", "kill-libvirtd")
    hung = [libvirtd_of(lab, host) for host in (FIRST, "r01-h02")]
    processes.freeze(hung)
    try:
        drain = lab.start_drain("r01")
        wait_for(lambda: fleet.running()["web"] not in (SOURCE, FIRST))
        listed = ("drains", "list", "--json")
        wait_for(lambda: "libvirt on r01-h02" in lab.gangway(*listed).stdout)
        assert drain.poll() is None
    finally:
        processes.send(hung, signal.SIGCONT)
    assert drain.wait(300) == 0
    assert fleet.running()["resident"] == FIRST

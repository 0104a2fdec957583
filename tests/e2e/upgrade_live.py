"""Upgrades a cluster of an earlier release's real programs. `make test-upgrade` builds and runs them.

GANGWAY_OLD_BINS lists their folders. Each run leaves what that release had stored in the folder
GANGWAY_STORED, if that is set. test_upgrade.py starts from those files.
"""

import base64
import functools
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import harness
import libvirt
import pytest
from domains import Fleet, disk, xml
from harness import BIN, etcdctl, execute, vms, wait_for
from upgrades import CONTROLS, EMULATED, HOME, HOSTS, LOST, OFF, OTHERS
from upgrades import HOMES, PAUSE, RACKS, as_bob, check_open_work, roll
from upgrades import check_upgraded, is_guarded, old_files, processes_of, readings
from virt import MOVES

# Each host runs the old daemon until the file "upgraded" is beside its configuration.
SWITCH = """#!/bin/sh
for config; do :; done
[ -e "${{config%/*}}/upgraded" ] && exec '{new}/gangwayd' "$@"
'{old}/gangwayd' --version | grep -q 'protocol 5' && sed -i '/^rack = "outside"/d' "$config"
exec '{old}/gangwayd' "$@"
"""
# The lab's own commands, such as `vm create`, come from the release of the first control host.
CLIENT = """#!/bin/sh
[ -e '{control}/upgraded' ] && exec '{new}/gangway' "$@"
exec '{old}/gangway' "$@"
"""
TABLES = "guests moves drains retired events groups places leftovers take-ups rolls".split()


def mixed_programs(lab, old):
    folder, control = lab.folder, lab.layout.host("control-1").home
    (folder / "bin").mkdir()
    (folder / "lib").symlink_to(BIN.parent / "lib")
    shutil.copy(BIN / "gangway-lab", folder / "bin")
    for program in ("gangway-guest", "gangway-slow-sync"):
        (folder / "bin" / program).symlink_to(BIN / program)
    for program, script in (("gangwayd", SWITCH), ("gangway", CLIENT)):
        (folder / "bin" / program).write_text(script.format(new=BIN, old=old, control=control))
        (folder / "bin" / program).chmod(0o755)
    return folder / "bin"


def upgrade(lab, host):
    lab.command("strike", "kill", host)
    (lab.layout.host(host).home / "upgraded").touch()
    lab.command("undo", "kill")


def make_history(fleet, gangway):
    """LOST was confirmed off, and its domains were restarted if they could be. OFF is only silent."""
    lab = fleet.lab
    listed = lambda: {vm["name"]: vm for vm in json.loads(gangway("vm", "list", "--json").stdout)}
    runs = lambda *names: all(listed().get(name, {}).get("state") == "running" for name in names)
    fleet.start(HOME, "moved", autostart=True)
    wait_for(lambda: runs("moved", EMULATED))
    gangway("drain", "r01", "--max-pause", "60s")
    gangway("uncordon", "r01")
    gangway("cordon", OFF)
    gangway("group", "set", "db", "--separate-hosts", "--max-moving", "1")
    gangway("rack", "set-cap", "r02", "300Mbps")

    fleet.start(HOME, "own", autostart=True)
    fleet.connection(HOME).createXML(xml("transient"))
    suspended = fleet.start(HOME, "suspended")
    for host, name in ((LOST, "left"), (LOST, "gone"), (OFF, "waits"), (OFF, "taken")):
        fleet.start(host, name, autostart=True)
    fleet.start(OFF, "manual")
    (lab.layout.host(LOST).libvirt / "lib/local.raw").write_bytes(bytes(512))
    fleet.start(LOST, "failed", devices=disk("/var/lib/local.raw"), autostart=True)
    wait_for(lambda: runs(*"own transient suspended left gone waits taken manual failed".split()))
    suspended.suspend()
    gangway("vm", "label", "own", "--group", "db")
    stored = {host: stored_by(fleet, host) for host in (LOST, OFF)}

    # The old release restarts a domain only once every other host has answered.
    subprocess.run(["sync", "-f", lab.layout.host(LOST).libvirt], check=True)
    fleet.cut_power(LOST)
    for name in ("left", "gone"):
        wait_for(lambda: runs(name) and listed()[name]["host"] != LOST)
    fleet.domain(listed()["gone"]["host"], "gone").destroy()
    wait_for(lambda: "gone" not in listed() and "failed" in gangway("events").stdout)
    fleet.cut_power(OFF, confirm=False)
    return stored | {host: stored_by(fleet, host) for host in (HOME, *OTHERS)}


def hold_moves_from(fleet, host):
    """Returns a file that appears as a move begins, and one that lets it go on."""
    began, go, hook = (fleet.lab.folder / name for name in ("began", "go", "hook"))
    hook.write_text(f"#!/bin/sh\ntouch {began}\nuntil [ -e {go} ]; do sleep 0.1; done\n")
    hook.chmod(0o755)
    fleet.configure([host], "hooks", before_move=[str(hook)], timeout="45s")
    return began, go


def make_history_of_moves(fleet, gangway):
    """From protocol 7 on, only moves leave records. LOST lost power in one. OFF is only silent."""
    began, _ = hold_moves_from(fleet, LOST)
    fleet.start(HOME, "moved", autostart=True)
    wait_for(lambda: fleet.running().keys() >= {"moved", EMULATED})
    gangway("roll", "r01", "--run", "true", "--reboots=false", "--max-pause", "60s")
    gangway("cordon", OFF)
    gangway("group", "set", "db", "--separate-hosts", "--max-moving", "1")
    gangway("rack", "set-cap", "r02", "300Mbps")

    fleet.start(HOME, "own", autostart=True)
    fleet.connection(HOME).createXML(xml("transient"))
    fleet.start(OFF, "waits", autostart=True)
    fleet.start(LOST, "left")
    wait_for(lambda: fleet.running().keys() >= {"own", "transient", "waits", "left"})
    gangway("vm", "label", "own", "--group", "db")
    gangway("drain", LOST, "--to", "r02", "--max-pause", "60s", "--detach")
    wait_for(began.exists)
    stored = {host: stored_by(fleet, host) for host in (LOST, OFF)}
    subprocess.run(["sync", "-f", fleet.lab.layout.host(LOST).libvirt], check=True)
    fleet.cut_power(LOST)
    gangway("drains", "cancel")
    wait_for(lambda: not json.loads(gangway("status", "--json").stdout)["open_drains"])
    subprocess.run(["sync", "-f", fleet.lab.layout.host(OFF).libvirt], check=True)
    fleet.cut_power(OFF, confirm=False)
    return stored | {host: stored_by(fleet, host) for host in (HOME, *OTHERS)}


def protocol_of(old):
    version = execute(old.args[0].with_name("gangwayd"), "--version").stdout
    return int(re.search(r"protocol (\d+)", version)[1])


def encoded(root, files):
    return {
        str(file.relative_to(root)): base64.b64encode(file.read_bytes()).decode() for file in files
    }


def stored_by(fleet, host):
    files = fleet.lab.layout.host(host)
    domains = [
        {
            "xml": each.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE),
            **vars(fleet.copy(host, each.name())),
        }
        for each in fleet.connection(host).listAllDomains()
    ]
    move_files = files.libvirt.glob(f"{MOVES}/*-*-*")
    kept = (*files.data_dir.glob("vault/*"), *files.data_dir.glob("epochs"))
    return {
        "boot_id": files.boot_id.read_text(),
        "domains": domains,
        "libvirt": encoded(
            files.libvirt,
            (*old_files(fleet.lab, host), *files.libvirt.glob("lib/*.raw"), *move_files),
        ),
        "data_dir": encoded(files.data_dir, filter(Path.is_file, kept)),
    }


def records_in(lab):
    entries = json.loads(etcdctl(lab, "get", "--from-key", "/", "--write-out", "json"))["kvs"]
    records = {base64.b64decode(each["key"]).decode(): each.get("value", "") for each in entries}
    prefixes = "~/domains/", *(f"/gangway/{table}/" for table in TABLES)
    return {key: value for key, value in records.items() if key.startswith(prefixes)}


def keep(name, stored):
    if folder := os.environ.get("GANGWAY_STORED"):
        Path(folder, f"{name}.json").write_text(json.dumps(stored, indent=1) + "\n")


@pytest.fixture(params=os.environ["GANGWAY_OLD_BINS"].split())
def old(request, lab, monkeypatch):
    """The old release's `gangway`. The lab starts with that release's daemons."""
    programs = Path(request.param).resolve()
    monkeypatch.setattr(harness, "BIN", mixed_programs(lab, programs))
    return functools.partial(execute, programs / "gangway", "--config", lab.layout.client_config)


def test_a_cluster_is_upgraded_with_its_guests_running_and_hosts_off(lab, old):
    fleet = Fleet(lab, HOSTS, guests=[vms(count=1, memory="16KiB", dirty="0kB/s")])
    protocol = protocol_of(old)
    hosts = (make_history if protocol < 7 else make_history_of_moves)(fleet, old)
    before, processes = readings(old, lab.folder / "image", protocol), processes_of(fleet)
    emulated = lab.log(EMULATED)
    stored = {"store": records_in(lab), "hosts": hosts, "readings": before}

    upgrade(lab, HOME)  # too early, which does no harm
    for host in (*CONTROLS, *OTHERS):
        upgrade(lab, host)

    def bring_back():
        lab.command("undo", "power-loss")
        for host, name in ((LOST, "left"), (OFF, "taken")):
            fleet.wait_for_libvirtd(host)
            wait_for(lambda: "upgrade the older" in fleet.log(host))
            assert (protocol >= 7 and host == OFF) or is_guarded(fleet, host, name)
            listed = json.loads(lab.gangway("host", "list", "--json").stdout)
            assert [each["version_mismatch"] for each in listed if each["name"] == host] == [True]
            upgrade(lab, host)

    check_upgraded(fleet, protocol, before, processes, bring_back, is_confirmed=True)
    assert lab.log(EMULATED) == emulated and lab.vms()[EMULATED]["state"] == "running"
    keep(f"protocol-{protocol}", stored)


def test_a_control_host_refuses_the_upgrade_in_a_move_which_the_others_finish(lab, old):
    fleet = Fleet(lab)
    began, go = hold_moves_from(fleet, HOME)
    fleet.start(HOME, "db", autostart=True)
    fleet.wait_until_listed({"db": HOME})
    old("drain", "r01", "--max-pause", "60s", "--detach")
    wait_for(began.exists)

    files = lab.layout.host("control-3")
    upgrade(lab, "control-3")
    if protocol_of(old) < 7:  # later records of a move need no conversion
        wait_for(lambda: "is still moving db" in files.log.read_text())
    go.touch()
    old("drain", "r01", "--max-pause", "60s")
    ((host, copy),) = fleet.copies("db").items()
    for each in (*CONTROLS, *fleet.uris):
        upgrade(lab, each)
    fleet.wait_until_live()
    assert fleet.wait_until_at_rest("db", copy) == host != HOME
    wait_for(lambda: not [log for log in lab.layout.disks.glob("*/vault/*.log")])


def test_cordons_drains_stagings_and_open_rolls_go_on_after_the_upgrade(lab, old):
    if (protocol := protocol_of(old)) < 7:
        pytest.skip("that release has no rolls")
    fleet = Fleet(lab, RACKS)
    began, go = hold_moves_from(fleet, HOMES["vm5"])
    for name, host in HOMES.items():
        fleet.start(host, name)
    fleet.wait_until_listed(HOMES)
    old("cordon", *(f"r0{n}" for n in range(1, 7)))  # so that all go to r07
    execute(old.args[0], *as_bob(lab), "cordon", "r06")
    old("drain", "r01", *PAUSE)
    for rack, command, options, status in (
        ("r02", "false", ["--reboots=false"], 1),
        ("r03", "true", ["--reboots", "--host-timeout", "1s"], 1),
        ("r04", "kill -9 $PPID", ["--reboots=false"], -9 if protocol < 8 else 1),
    ):
        old("uncordon", rack)  # so that its only cordon is the roll's
        old(*roll(rack, command), *options, status=status)
    old("stage", "r06")
    old("drain", "r05", "--detach", *PAUSE)
    wait_for(began.exists)
    drains = json.loads(old("drains", "list", "--json").stdout)
    old("drains", "pause", drains[-1]["id"])
    header = json.loads(etcdctl(lab, "get", "/", "--write-out", "json"))["header"]
    # The vaults have only the pages of domains, which take megabytes and are hints.
    hosts = {host: stored_by(fleet, host) | {"data_dir": {}} for host in fleet.uris}
    stored = {"store": records_in(lab), "revision": header["revision"], "hosts": hosts}

    for host in (*CONTROLS, *fleet.uris):
        upgrade(lab, host)
    go.touch()
    check_open_work(fleet, protocol)
    if protocol >= 8:
        keep(f"protocol-{protocol}-open-work", stored)

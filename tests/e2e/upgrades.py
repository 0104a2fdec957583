"""What both tests of the upgrade expect. upgrade_live.py says how the old cluster came to be."""

import hashlib
import json

import libvirt
import pytest
from harness import BIN, etcdctl, execute, wait_for
from https import issue
from virt import FENCED, Copy, move_files

HOME, LOST, OFF = "r01-h01", "r01-h02", "r01-h03"
OTHERS = "r02-h01", "r02-h02"
CONTROLS = "control-1", "control-2", "control-3"
HOSTS = 3, 2
EMULATED = "web-0001"
# The cluster with open work.
RACKS = (1,) * 7
HOMES = {f"vm{n}": f"r0{n}-h01" for n in range(1, 7)}
PAUSE = "--max-pause", "60s"
STARTED, SHUT_OFF = Copy("running", True, True), Copy("shut off", True, True)


def readings(gangway, image, protocol):
    """What an administrator can read of the cluster's past."""
    ask = lambda *words, **how: json.loads(gangway(*words, "--json", **how).stdout)
    gangway("vm", "export-image", EMULATED, image)
    return {
        "drains": [
            ask("drains", "report", drain["id"], status=3) for drain in ask("drains", "list")
        ],
        "events": ask("events", "--limit", "1000"),
        "rolls": ask("rolls", "list") if protocol >= 7 else [],
        "groups": ask("group", "list"),
        "cordons": {host["name"]: host["cordoned"] for host in ask("host", "list")},
        "image": hashlib.sha256(image.read_bytes()).hexdigest(),
    }


def is_all_zeros(value):
    return all(map(is_all_zeros, value.values())) if isinstance(value, dict) else not value


def assert_includes(new, old, path=""):
    """Replies may have gained fields, and lists may have grown. Safety is judged anew."""
    if isinstance(old, dict):
        if (old.get("outcome"), old.get("abort_cause")) == ("COMMITTED", "FAULT"):
            old = old | {"abort_cause": "NOT_ABORTED"}  # earlier releases gave the field's zero
        for key in old.keys() - {"safe_to_switch_off", "not_safe_because", "inactive_domains"}:
            if (key, old[key]) == ("other_holder", ""):  # a verdict no longer has this field
                continue
            if key == "stats" and key not in new and is_all_zeros(old[key]):  # its source told none
                continue
            assert_includes(new[key], old[key], f"{path}/{key}")
    elif isinstance(old, list):
        for i, each in enumerate(old):
            assert_includes(new[i], each, f"{path}/{i}")
    else:
        assert new == old, path


def processes_of(fleet):
    """The state and the QEMU of each domain, on the hosts that have power."""
    found = {}
    for host in (HOME, *OTHERS):
        run = fleet.lab.layout.host(host).libvirt_run / "libvirt/qemu"
        for domain in fleet.connection(host).listAllDomains():
            pid = domain.isActive() and (run / f"{domain.name()}.pid").read_text()
            found[domain.name(), host] = fleet.copy(host, domain.name()), pid
    return found


def old_files(lab, host):
    """The old notes and hooks, and the copies from which a boot would put the hooks back."""
    root = lab.layout.host(host).libvirt
    patterns = "etc/gangway/*", "lib/gangway-guard/*", "etc/hooks/qemu.d/gangway*"
    files = (file for pattern in patterns for file in root.glob(pattern))
    return [file for file in files if file.is_file() and file.name != "gangway-move"]


def is_guarded(fleet, host, name):
    with pytest.raises(libvirt.libvirtError, match=FENCED):
        fleet.domain(host, name).create()
    return fleet.copy(host, name).state == "shut off"


def check_old_domains(fleet, protocol, active, bring_back, is_confirmed):
    lab = fleet.lab
    for name in (*active, "waits", "manual", "taken", "failed"):
        assert f"<name>{name}</name>" in lab.gangway("vm", "definition", name).stdout
    wait_for(lambda: f"{OFF} has it" in lab.vms().get("waits", {}).get("last_error", ""))
    told = "".join(events_of(lab, "coordinator", "failed"))
    # Protocol 5 kept a lost domain's record as running until it could restart it.
    assert ("no longer restarts domains" in told) == (protocol == 6)
    wait_for(lambda: f"{LOST} has it" in lab.vms().get("failed", {}).get("last_error", ""))

    # What an administrator does in place of a restart.
    lab.gangway("host", "confirm-off", OFF)
    taken = fleet.connection(HOME).defineXML(lab.gangway("vm", "definition", "taken").stdout)
    settle = "vm", "settle", "taken", "--on", HOME
    if is_confirmed:  # that still counts, so another host must be the silent one
        lab.command("strike", "kill", OTHERS[0])
        wait_for(lambda: f"({OTHERS[0]})" in lab.gangway(*settle, status=1).stderr)
        lab.command("undo", "kill")
        fleet.wait_until_live((HOME, *OTHERS))
        lab.gangway(*settle)
    else:
        assert LOST in lab.gangway(*settle, status=1).stderr
        lab.gangway(*settle, "--ignore-silent-hosts")
    taken.create()

    bring_back()
    fleet.wait_until_live()
    wait_for(lambda: not move_files(lab))
    for name, host in (("waits", OFF), ("failed", LOST)):
        wait_for(lambda: fleet.copies(name) == {host: STARTED})
    assert fleet.copies("manual") == {OFF: Copy("shut off", True, False)}
    fleet.domain(OFF, "manual").create()
    assert list(fleet.copies("taken")) == [HOME]
    for name in ("left", "gone"):
        assert len(fleet.copies(name)) == 1 and LOST not in fleet.copies(name)
        wait_for(lambda: "a copy is in" in "".join(events_of(lab, LOST, name)))


def check_unsettled_move(fleet, bring_back):
    lab = fleet.lab
    for name in ("moved", "left"):
        assert f"<name>{name}</name>" in lab.gangway("vm", "definition", name).stdout
    wait_for(lambda: LOST in lab.vms().get("left", {}).get("last_error", ""))
    bring_back()
    fleet.wait_until_live()
    wait_for(lambda: not move_files(lab))
    wait_for(lambda: fleet.copies("waits") == {OFF: STARTED})
    assert fleet.copies("left") == {LOST: Copy("shut off", True, False)}
    fleet.domain(LOST, "left").create()


def check_upgraded(fleet, protocol, before, processes, bring_back, is_confirmed=False):
    """Once all hosts but LOST and OFF run the new daemons. `bring_back` upgrades those two.

    `is_confirmed`: the store has the old release's `confirm-off` of LOST. The stored files lack it.
    """
    lab = fleet.lab
    fleet.wait_until_live((HOME, *OTHERS))
    wait_for(lambda: move_files(lab) == (set() if protocol < 7 else {LOST}))
    assert processes_of(fleet) == processes
    active = {name: host for (name, host), (_, pid) in processes.items() if pid}
    wait_for(lambda: fleet.running().items() >= active.items())
    assert_includes(readings(lab.gangway, lab.folder / "image", protocol), before)
    racks = json.loads(lab.gangway("status", "--json").stdout)["racks"]
    assert [int(rack["uplink"]["cap_bits_per_second"]) for rack in racks] == [400e6, 300e6]
    if protocol < 7:
        check_old_domains(fleet, protocol, active, bring_back, is_confirmed)
    else:
        check_unsettled_move(fleet, bring_back)
    assert processes_of(fleet).items() >= processes.items()
    assert not [file for host in fleet.uris for file in old_files(lab, host)]
    keys = etcdctl(lab, "get", "--prefix", "--keys-only", "/gangway/").decode().split()
    assert [key for key in keys if key.split("/")[2] in ("guests", "leftovers", "take-ups")] == [
        f"/gangway/guests/{EMULATED}"
    ]

    fleet.drain(HOME)
    assert list(fleet.copies("own").values()) == [STARTED]
    assert lab.vms()["own"]["group"] == "db"


def roll(rack, command):
    return "roll", rack, "--run", command, "--return", *PAUSE


def as_bob(lab):
    """The options with which `gangway` is another administrator's."""
    if not (config := lab.folder / "bob.toml").exists():
        issue(lab, "admin", "bob")
        config.write_text(lab.layout.client_config.read_text().replace("/lab.", "/bob."))
    return "--config", config


def check_open_work(fleet, protocol):
    """r01 is drained, r02 to r04 are in rolls, r05 has a paused drain, and r06 is staged."""
    lab = fleet.lab
    fleet.wait_until_live()
    ask = lambda *words: json.loads(lab.gangway(*words, "--json").stdout)
    bob = lambda *words, **how: execute(BIN / "gangway", *as_bob(lab), *words, **how)
    assert [rack["cordoned"] for rack in ask("rack", "list")] == [True] * 6 + [False]
    steps = [each["racks"][0]["step"] for each in ask("rolls", "list")]
    assert steps == ["RUNNING", "BOOTING", "RUNNING"]
    *_, staging, paused = (drain["id"] for drain in ask("drains", "list"))
    lab.gangway("drains", "resume", paused)
    assert ask("drains", "watch", paused)["safe_to_switch_off"]
    assert ask("drain", "r06", *PAUSE)["id"] == staging
    assert all(drain["safe_to_switch_off"] for drain in ask("drains", "list"))
    for rack in ("r03", "r04"):
        assert f"may be switching {rack} off" in lab.gangway("uncordon", rack, status=1).stderr
    if protocol >= 8:  # whose cordons had holders
        for rack in ("r01", "r02"):
            assert "stays cordoned for lab" in bob("uncordon", rack, status=1).stderr
        assert "stays cordoned for bob" in lab.gangway("uncordon", "r06", status=1).stderr
        bob("uncordon", "r06")

    lab.gangway("uncordon", "r01", "r05", "r06", "--return", *PAUSE)
    lab.gangway(*roll("r02", "true"), "--reboots=false")
    again = *roll("r03", "false"), "--reboots=false", "--host-timeout", "1s"
    assert "not rebooted" in lab.gangway(*again, status=1).stdout
    fleet.cut_power(HOMES["vm3"], confirm=False)
    lab.command("undo", "power-loss")
    lab.gangway(*roll("r03", "false"))
    assert "--ran r04" in lab.gangway(*roll("r04", "false"), status=1).stderr
    lab.gangway(*roll("r04", "false"), "--ran", "r04", "--reboots=false")
    assert fleet.running() == HOMES
    assert not any(rack["cordoned"] for rack in ask("rack", "list"))


def events_of(lab, actor, subject):
    events = json.loads(lab.gangway("events", "--json").stdout)
    return [e["text"] for e in events if (e["actor"], e["subject"]) == (actor, subject)]

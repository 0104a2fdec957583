"""`gangway`, as an administrator uses it through a maintenance window."""

import json
import os
import pty
import re
import signal
import subprocess

import pytest
from harness import BIN, execute, scenario, vms, wait_for

PATIENT = ("--max-pause", "60s")


def ask(lab, *arguments, status=0):
    return json.loads(lab.gangway(*arguments, "--json", status=status).stdout)


def start(lab, *arguments, **options):
    command = [BIN / "gangway", "--config", lab.layout.client_config, *arguments]
    return subprocess.Popen(command, text=True, **options)


def start_slow_drain(lab):
    """One that cannot end for a minute or more, and has a move under way."""
    lab.up(scenario(vms(count=4, zero=0, compress=1.0, dirty="0kB/s")))
    drain = ask(lab, "drain", "r01", "--cap", "2Mbps", "--detach", *PATIENT)
    wait_for(lambda: ask(lab, "drains", "list")[0]["moves"]["moving"])
    return drain["id"]


def test_every_command_explains_itself_and_offers_json():
    def check(*words):
        text = execute("gangway", *words, "--help").stdout
        children = re.findall(
            r"^  (\S+)", text.partition("Subcommands:\n")[2].split("\n\n")[0], re.M
        )
        assert not text.startswith("Usage") and (children or "--json" in text), words
        return 1 + sum(check(*words, child) for child in children)

    assert check() > 30
    assert "subcommand" in execute("gangway", status=2).stderr


def test_a_mistyped_command_is_answered_with_the_nearest_real_one():
    assert "`gangway drain`?" in execute("gangway", "drian", "r01", status=2).stderr
    assert "`gangway vm list`?" in execute("gangway", "vm", "lsit", status=2).stderr
    assert "--cpa" in execute("gangway", "drain", "r01", "--cpa", status=2).stderr


def test_a_maintenance_window(lab):
    # The guests fill their destinations, so no move can be redirected, however slow its host is.
    lab.up(scenario(vms(count=4), hosts=(3, 2), host_memory="16MiB"))
    assert "5 of 5 live" in lab.gangway("status").stdout
    assert "BROKEN" not in lab.gangway("status").stdout

    plan = ask(lab, "drain", "r01", "--dry-run")
    assert {move["destination_rack"] for move in plan["moves"]} == {"r02"}
    assert (
        "misses" in lab.gangway("drain", "r01", "--dry-run", "--deadline", "1ms", status=1).stdout
    )
    assert "needs a cap of" in lab.gangway("drain", "r01", "--deadline", "1ms", status=1).stderr
    lab.gangway("drain", "r01", "--report", lab.folder / "no/such/folder", status=2)
    assert ask(lab, "drains", "list") == []

    file = lab.layout.drain_reports / "window.json"
    output = lab.gangway("drain", "r01", "--report", file, *PATIENT).stdout
    assert "0/4 moved" in output and "\x1b" not in output
    assert output.endswith("Safe to switch off: r01.\n")
    lab.gangway("drain", "mistyped", "--report", file, status=2)  # it must leave the file alone
    report = json.loads(file.read_text())
    assert report == ask(lab, "drains", "report")
    assert [move["outcome"] for move in report["moves"]] == ["COMMITTED"] * 4
    assert lab.gangway("drains", "report").stdout.count(" committed ") == 4
    assert "cordoned: r01" in lab.gangway("status").stdout
    assert lab.audit()["moves"]["committed"] == 4

    assert ask(lab, "drain", "r01")["moves"]["guests"] == 0
    lab.gangway("uncordon", "r01")
    assert not any(rack["cordoned"] for rack in ask(lab, "rack", "list"))
    assert [e["kind"] for e in ask(lab, "events") if e["actor"] == "lab"][-2:] == [
        "drain",
        "uncordon",
    ]


def test_uncordoning_a_rack_names_its_hosts_that_stay_cordoned(lab):
    lab.up(scenario(vms(count=1)))
    hosts = ["r01-h01", "r02-h01", "r02-h03"]
    assert lab.gangway("cordon", "r02", *hosts).stdout.count("\n") == 1
    assert lab.gangway("uncordon", "r02").stdout == (
        "Uncordoned r02.\n"
        "Still cordoned by name: 2 hosts. To uncordon: `gangway uncordon r02-h01 r02-h03`.\n"
    )
    assert [host["name"] for host in ask(lab, "host", "list") if host["cordoned"]] == hosts
    assert ask(lab, "uncordon", "r02", "r01", "r02", "r02-h01") == {
        "places": ["r02", "r01", "r02", "r02-h01"],
        "cordoned": False,
        "still_cordoned": ["r01-h01", "r02-h03"],
    }
    assert lab.gangway("uncordon", "r02", "r02-h03").stdout == "Uncordoned r02, r02-h03.\n"


def test_pause_resume_and_a_new_cap(lab):
    drain = start_slow_drain(lab)
    assert ask(lab, "drain", "r01", "--detach")["id"] == drain
    said = lab.gangway("drain", "r01", "--cap", "2G", "--detach", status=1).stderr
    assert f"`gangway drains set-cap {drain} 2000Mbps`" in said
    for places in ("r01-h01,r01", "r01-h01, r01"):
        assert ask(lab, "cordon", places)["places"] == ["r01-h01", "r01"]
        assert ask(lab, "drain", places, "--detach")["id"] == drain
    assert ask(lab, "drains", "pause")["state"] == "PAUSED"
    wait_for(lambda: ask(lab, "drains", "list")[0]["moves"]["moving"] == 0)
    assert ask(lab, "drains", "resume", drain)["state"] == "RUNNING"
    for cores in ("0", "many", "nan"):
        lab.gangway("drains", "set-cpu", cores, status=2)
    assert ask(lab, "drains", "set-cpu", "1.5")["cpu_cores"] == 1.5
    lab.gangway("drains", "set-cap", "0Mbps", status=2)
    assert ask(lab, "drains", "set-cap", "80Mbps")["cap_bits_per_second"] == 80e6
    assert ask(lab, "drains", "watch")["result"] == "DRAINED"
    assert lab.audit()["moves"]["committed"] == 4


@pytest.mark.long
def test_ctrl_c_detaches_and_cancel_leaves_every_guest_running(lab):
    drain = start_slow_drain(lab)
    terminal, screen = pty.openpty()
    watcher = start(lab, "drains", "watch", stdout=screen, stderr=subprocess.PIPE)
    shown = b""
    while b"r01 out" not in shown:
        shown += os.read(terminal, 4096)
    watcher.send_signal(signal.SIGINT)
    assert f"gangway drains cancel {drain}" in watcher.communicate()[1]
    assert ask(lab, "drains", "list")[0]["state"] == "RUNNING"

    assert "NOT safe to switch off" in lab.gangway("drains", "cancel").stdout
    assert ask(lab, "drains", "cancel", drain)["result"] == "CANCELLED"
    lab.gangway("drains", "watch", drain, status=3)
    assert {(vm["state"], vm["destination"]) for vm in lab.vms().values()} == {("running", "")}
    assert all(lab.log(name)[-1]["event"] != "pause" for name in lab.vms())


@pytest.mark.long
def test_the_command_outlasts_its_coordinator_and_the_stores_majority(lab):
    start_slow_drain(lab)
    watcher = start(lab, "drain", "r01", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    lab.command("strike", "pause", "coordinator")
    lab.gangway("drains", "set-cap", "3Mbps")
    lab.command("undo")
    lab.command("strike", "kill", "store-quorum")
    assert "safe to repeat" in lab.gangway("--timeout", "1s", "cordon", "r02", status=1).stderr
    lab.command("undo")
    lab.gangway("uncordon", "r02")
    lab.gangway("drains", "set-cap", "80Mbps")
    assert watcher.wait(300) == 0
    assert len(ask(lab, "drains", "list")) == 1


def placement(lab):
    return {host["name"]: host["guests"] for host in ask(lab, "host", "list") if host["guests"]}


@pytest.mark.long
def test_hosts_cordons_groups_and_a_racks_own_cap(lab):
    lab.up(scenario(vms(count=6)))
    lab.gangway("vm", "delete", "web-0001", "nobody", status=2)
    guests = list(lab.vms())
    lab.gangway("vm", "delete", *guests)
    assert lab.vms() == {}
    grouped = lab.folder / "grouped.toml"
    grouped.write_text(
        lab.layout.definitions.read_text().replace("\nmemory", '\ngroup = "web"\nmemory')
    )
    for _ in range(2):
        assert lab.gangway("vm", "create", grouped).stdout == "6 guests running.\n"
        assert [line["event"] for name in guests for line in lab.log(name)] == ["start"] * 12

    lab.gangway("group", "set", "web", "--separate-hosts", "--max-moving", "1")
    rules = {"name": "web", "separate_hosts": True, "max_moving": 1}
    assert ask(lab, "group", "set", "web", "--max-pause", "2s") == rules | {"max_pause_us": 2e6}
    assert not ask(lab, "group", "set", "web", "--no-separate-hosts")["separate_hosts"]
    lab.gangway("group", "set", "web", "--max-moving", "0", status=2)
    lab.gangway("group", "set", "web", "--separate-hosts", "--max-pause", "none")
    assert ask(lab, "group", "list") == [rules]
    # One host is not enough, since a cordoned one may not be its mirror.
    lab.gangway("cordon", "r02-h01", "r02-h02")
    lab.gangway("drain", "r01-h01", "--to", "r02", *PATIENT, status=3)
    assert placement(lab) == {"r01-h01": 3, "r01-h02": 3}

    lab.gangway("uncordon", "r02-h02")
    lab.gangway("rack", "set-cap", "r02", "40Mbps")
    assert "40 Mbps" in lab.gangway("rack", "list").stdout
    output = lab.gangway("drain", "r01-h01", "--to", "r02", *PATIENT, status=3).stdout
    assert "stays on r01-h01" in output and "NOT safe" in output
    assert placement(lab) == {"r01-h01": 1, "r01-h02": 3, "r02-h02": 1, "r02-h03": 1}

    lab.gangway("group", "delete", "web")
    lab.gangway("drain", "r01-h01", "--to", "r02", *PATIENT)
    guests = placement(lab)
    assert guests.pop("r01-h02") == 3 and sorted(guests) == ["r02-h02", "r02-h03"]
    holders = [sorted(vm["image_hosts"]) for vm in lab.vms().values() if vm["rack"] == "r02"]
    assert holders == 3 * [["r02-h02", "r02-h03"]]


@pytest.mark.long
def test_a_drained_host_is_no_longer_a_mirror(lab):
    lab.up(scenario(vms(count=12), cap="40Mbps"))
    rack = ask(lab, "drain", "r01", "--detach", "--cap", "40Mbps", *PATIENT)["id"]
    wait_for(lambda: any(vm["image_hosts"] for vm in ask(lab, "vm", "list")))
    lab.gangway("drain", "r02-h03", "--cap", "40Mbps", *PATIENT)
    lab.gangway("drains", "watch", rack)
    for vm in ask(lab, "vm", "list"):
        assert sorted(vm["image_hosts"]) == ["r02-h01", "r02-h02"]


def test_images_are_exported_and_pruned(lab):
    lab.up(scenario(vms(count=1)))
    file = lab.folder / "image"
    assert "no image" in lab.gangway("vm", "export-image", "web-0001", file, status=2).stderr
    lab.drain("r01")
    assert (
        ask(lab, "vm", "export-image", "web-0001", file)["bytes"] == file.stat().st_size == 8 << 20
    )
    lab.gangway("image", "prune", status=2)
    assert ask(lab, "image", "prune", "--older-than", "1h") == {"images": 0}
    assert ask(lab, "image", "prune", "--all") == {"images": 1}
    assert list(lab.folder.glob("image*")) == [file]

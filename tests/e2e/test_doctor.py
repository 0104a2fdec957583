"""`gangway doctor`, and its trial."""

import contextlib
import json
import os
import re
import signal
import subprocess

import pytest
from domains import Fleet
from gangway_lab import processes
from harness import BIN, needs_root, scenario, vms, wait_for
from https import issue
from virt import Hosts, cluster, incoming_qemus_held, linux, move_files, qemu_processes


def doctor(lab, *arguments, status=0):
    arguments += () if "--trial" in arguments else ("--max-pause", "60s")
    return json.loads(lab.gangway("doctor", "--json", *arguments, status=status).stdout)


def found(checkup, severity, topic):
    return [f for f in checkup["findings"] if (f["severity"], f["topic"]) == (severity, topic)]


def status(lab):
    return json.loads(lab.gangway("status", "--json").stdout)


def block(lab, source, destination):
    """A firewall between just these two hosts."""
    hosts = lab.hosts()
    rule = f"ip saddr {hosts[source]['address']} ip daddr {hosts[destination]['address']}"
    table = f"table ip test {{ chain out {{ type filter hook output priority 0; {rule} drop; }}; }}"
    subprocess.run(["nsenter", "-n", "-t", str(hosts[source]["pid"]), "nft", table], check=True)


@pytest.mark.long
@needs_root
def test_it_names_what_is_wrong_with_hosts_and_stays_under_the_cap(lab):
    untracked = vms(
        "odd", count=1, memory="1MiB", dirty="10kB/s", writes={"patch": 0.5, "untracked": 0.5}
    )
    lab.up(scenario(untracked, hosts=(4, 4, 4), cap="2Mbps"))
    checkup = doctor(lab)
    assert checkup["ready"] and checkup["places"] == ["r01"] and len(checkup["hosts"]) == 12
    [full_read] = [f for f in found(checkup, "WARNING", "pause") if "odd-0001" in f["guests"]]
    assert full_read["remedy"]
    drain = lab.start_drain("r01")
    while drain.poll() is None:
        assert not found(doctor(lab, "r02"), "PROBLEM", "network")
    assert drain.returncode == 0
    lab.audit()
    lab.gangway("uncordon", "r01")

    issue(lab, "host", "r02-h02", "--rack", "r02", "--days", 10)
    [expiring] = wait_for(lambda: found(doctor(lab), "WARNING", "certificate"))
    assert expiring["hosts"] == ["r02-h02"]

    leaders = {rack["leader"] for rack in status(lab)["racks"]}
    first, second, third = sorted({f"r03-h0{n}" for n in range(1, 5)} - leaders)
    block(lab, first, second)
    lab.command("strike", "kill", third)
    wait_for(lambda: not all(host["live"] for host in status(lab)["hosts"]))
    checkup = doctor(lab, status=3)
    assert [f["hosts"] for f in found(checkup, "PROBLEM", "host")] == [[third]]
    blocked = {f["hosts"][0]: f["text"] for f in found(checkup, "PROBLEM", "network")}
    assert blocked.keys() == {first, second} and second in blocked[first]
    assert "NOT ready: 3 problems" in lab.gangway("doctor", "--max-pause", "60s", status=3).stdout


@pytest.mark.long
@needs_root
@pytest.mark.parametrize("cap", ["2Mbps", "80Mbps"])
def test_it_names_a_core_that_drops_jumbo_frames(lab, cap):
    lab.up(scenario(vms(count=1, memory="1MiB"), hosts=(1, 2), cap=cap))
    assert not found(doctor(lab), "PROBLEM", "network")
    hosts = lab.hosts()
    rule = f"ip daddr {hosts['r02-h01']['address']} meta length > 8900 drop"
    table = f"table ip test {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nsenter", "-n", "-t", str(hosts["r01-h01"]["pid"]), "nft", table], check=True)
    [finding] = found(doctor(lab, status=3), "PROBLEM", "network")
    assert finding["hosts"] == ["r01-h01"] and "MTU" in finding["remedy"]
    assert "packets of 9000 bytes do not reach r02-h01" in finding["text"]


def domains(lab):
    hosts = Hosts(lab)
    return sorted((h, d.name()) for h in hosts.uris for d in hosts.connection(h).listAllDomains())


def damage(lab, name):
    """Changes a word of the test domain's data. Returns whether that had been filled by then."""
    with contextlib.suppress(OSError, ValueError):
        for pid in qemu_processes(lab, name):
            word = max(processes.ram_blocks(pid), key=len)[0x234560]
            with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
                if os.pread(memory.fileno(), 4, word) != bytes(4):
                    return os.pwrite(memory.fileno(), b"oops", word)
    return False


def start_trial(lab):
    """Returns once its domain runs."""
    command = [BIN / "gangway", "--config", lab.layout.client_config, "doctor", "--trial", "--json"]
    trial = subprocess.Popen([*command, "r01-h01", "r02-h02"], stdout=subprocess.PIPE)
    [name] = wait_for(lambda: [name for name in lab.vms() if name.startswith("gangway-trial-")])
    return trial, name


@needs_root
@pytest.mark.long
def test_a_trial_moves_only_its_own_domain_and_leaves_nothing(lab):
    lab.up(cluster(linux("web")))
    before = domains(lab)

    def wait_until_nothing_is_left():
        wait_for(lambda: domains(lab) == before and list(lab.vms()) == ["linux-0001"])
        wait_for(lambda: not list(lab.layout.hosts.glob("*/libvirt/lib/libvirt/boot/*")))
        wait_for(lambda: not status(lab)["open_drains"])
        assert not any(host["cordoned"] for host in status(lab)["hosts"])

    checkup = doctor(lab)
    assert all(host["platform"]["qemu"] for host in checkup["hosts"])
    assert found(checkup, "WARNING", "confinement")  # the lab has no security driver
    hasty = lab.gangway("doctor", "--max-pause", "1ms", status=3).stdout
    assert "would leave the guest behind" in hasty and "linux-0001" in hasty
    trial = doctor(lab, "--trial", "r01-h01", "r02-h02")
    assert trial["passed"] and trial["removed"] and not trial["kvm"]
    assert [(m["source"], m["destination"], m["source_check"]) for m in trial["moves"]] == [
        ("r01-h01", "r02-h02", "CHECKED"),
        ("r02-h02", "r01-h01", "CHECKED"),
    ]
    assert domains(lab) == before
    wait_until_nothing_is_left()

    with incoming_qemus_held(lab):  # so the trial cannot end first
        interrupted, _ = start_trial(lab)
        interrupted.send_signal(signal.SIGINT)
        assert interrupted.wait(60) != 0
    wait_until_nothing_is_left()

    # The engine carries a byte that is wrong at the source faithfully. Only the domain can tell.
    with incoming_qemus_held(lab):
        damaged, name = start_trial(lab)
        wait_for(lambda: damage(lab, name))
    report = json.loads(damaged.communicate(timeout=600)[0])
    assert damaged.returncode == 3 and "wrong words" in report["failure"]
    wait_until_nothing_is_left()

    orphaned, _ = start_trial(lab)
    orphaned.kill()
    orphaned.wait()
    lab.command("strike", "kill", "coordinator")
    wait_for(lambda: domains(lab) == before and list(lab.vms()) == ["linux-0001"])
    assert [line["event"] for line in lab.log("linux-0001")] == ["start"]

    # A drain overtakes the trial's move, and then its check, which waits for a suspended domain.
    for in_its_move in (True, False):
        with incoming_qemus_held(lab) as is_held:
            overtaken, name = start_trial(lab)
            if in_its_move:
                wait_for(is_held)
            else:
                Hosts(lab).domain("r01-h01", name).suspend()
            drain = lab.start_drain("r01")
            wait_for(lambda: any(host["cordoned"] for host in status(lab)["hosts"]))
        assert drain.wait(300) == 0
        assert "a drain has begun" in json.loads(overtaken.communicate(timeout=600)[0])["failure"]
        wait_for(lambda: [name for _, name in domains(lab)] == list(lab.vms()) == ["linux-0001"])
        lab.gangway("uncordon", "r01")

    lab.command("strike", "kill-libvirtd", "r02-h01")
    assert [f["hosts"] for f in found(doctor(lab, status=3), "PROBLEM", "libvirt")] == [["r02-h01"]]
    assert (
        "FAILED: r02-h01" in lab.gangway("doctor", "--trial", "r01-h01", "r02-h01", status=3).stdout
    )


@needs_root
def test_a_trial_passes_on_a_host_that_has_been_switched_off_and_on(lab):
    fleet = Fleet(lab)
    assert doctor(lab, "--trial", "r01-h01", "r02-h01")["passed"]
    fleet.cut_power("r02-h01")
    is_live = lambda: any(h["live"] for h in status(lab)["hosts"] if h["name"] == "r02-h01")
    wait_for(lambda: not is_live())
    lab.command("undo")
    wait_for(lambda: is_live() and fleet.copies("any") == {})  # its libvirt answers too
    assert doctor(lab, "--trial", "r01-h01", "r02-h01")["passed"]


@needs_root
@pytest.mark.long
def test_a_trials_domain_is_not_said_to_be_kept_after_a_loss_of_power(lab):
    fleet = Fleet(lab)
    with incoming_qemus_held(lab) as is_held:
        trial, _ = start_trial(lab)
        try:
            wait_for(is_held)
            fleet.cut_power("r01-h01")
            trial.wait(120)
            wait_for(lambda: not lab.vms())
        finally:
            trial.kill()
    lab.command("undo")
    wait_for(lambda: not move_files(lab))
    assert not re.search(
        "virsh|vm settle", lab.gangway("events").stdout
    )  # nothing is left to start


@needs_root
@pytest.mark.long
def test_the_command_notices_that_its_coordinator_has_lost_power(lab):
    Fleet(lab)
    with incoming_qemus_held(lab) as is_held:
        trial = subprocess.Popen([*lab.without_relays(), "doctor", "--trial"])
        wait_for(is_held)
        lab.command("strike", "power-loss", "coordinator")
    try:
        trial.wait(120)
    finally:
        trial.kill()

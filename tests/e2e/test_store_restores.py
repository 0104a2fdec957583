"""A backup from each phase of a move and each step of a roll is restored by docs/store.md alone."""

import subprocess

import pytest
from domains import Fleet
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, needs_root, wait_for
from restore_lab import CONTROLS, Site, start_probed
from test_domain_arrivals import SOURCE, boots
from virt import Copy, move_files

pytestmark = [needs_root, pytest.mark.long]

PHASES = "stopping", "paused", "committed", "resumed"  # "committed" is the handover
RUNNING = Copy("running", True, True)


def slow(*values):
    return pytest.param(*values, marks=pytest.mark.slow)


def lose_the_store(site):
    processes.kill([pid for host in CONTROLS for pid in site.pids(host, is_store=True)])


def restore_and_accept(site, backup):
    site.restore(backup)
    wait_for(site.disputing)

    def all_follow():
        status = site.status()
        if status.get("disputes"):
            return site.accept()
        return status and all(host["live"] for host in status["hosts"])

    wait_for(all_follow)


def settle(site, fleet):
    """On the host where it runs, or else on the one that has it paused."""

    def is_settled():
        if site.disputing():
            site.accept()
        hosts = {copy.state: host for host, copy in sorted(fleet.copies("db").items())[::-1]}
        keeper = hosts.get("running") or hosts["paused"]
        if not move_files(site.lab):
            return keeper
        site.gangway("vm", "settle", "db", "--on", keeper)

    keeper = wait_for(is_settled)
    assert fleet.copies("db") == {keeper: RUNNING} and boots(site.lab, "db") == 1
    return keeper


def hosts_that_ran(lab):
    """In order, by the guest's own log."""
    hosts = [each["host"] for each in lab.log("db") if each["event"] in ("start", "resume")]
    return [host for host, before in zip(hosts, [None, *hosts]) if host != before]


@pytest.mark.parametrize(
    "saved_at, lost_at",
    [
        slow("stopping", "stopping"),
        ("paused", "paused"),
        slow("committed", "committed"),
        slow("resumed", "resumed"),
        slow("stopping", "resumed"),
        *(slow(phase, "the end") for phase in PHASES),
    ],
)
def test_a_backup_from_a_move_neither_rolls_back_nor_doubles_nor_stops_its_guest(
    lab, saved_at, lost_at
):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    breakpoints = Breakpoints(lab.layout)
    phases = PHASES[: PHASES.index(lost_at) + 1] if lost_at in PHASES else PHASES
    for phase in phases:
        breakpoints.set("db", phase, None)
    drain = lab.start_drain("r01")
    for phase in phases:
        wait_for(lambda: breakpoints.caught_on("db", phase))
        if phase == saved_at:
            backup = site.backup()
            for number in range(10):  # so that the backup lacks something
                lab.gangway("group", "set", f"group-{number}", "--separate-hosts")
        if phase == lost_at:
            lose_the_store(site)
        breakpoints.release("db", phase, None)
    if lost_at not in PHASES:
        assert drain.wait(120) == 0
    drain.kill()

    restore_and_accept(site, backup)
    keeper = settle(site, fleet)
    assert hosts_that_ran(lab) == [*dict.fromkeys([SOURCE, keeper])]
    assert keeper != SOURCE or lost_at in PHASES[:2]
    wait_for(lambda: not site.status()["open_drains"])
    assert [each["result"] for each in site.ask("drains", "list")] == ["CANCELLED"]
    fleet.drain("r01")


@pytest.mark.parametrize("step", [slow("draining"), "command", slow("check"), slow("returning")])
def test_a_backup_from_a_roll_repeats_none_of_it(lab, step):
    fleet, site = Fleet(lab, hosts=(2, 2)), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    breakpoints, folder = Breakpoints(lab.layout), lab.folder
    held = "echo ran >>{0}; until [ -e {0}.go ]; do sleep 0.1; done".format
    words = [
        "roll",
        "r01",
        "--reboots=false",
        "--run",
        held(folder / "command"),
        "--check",
        held(folder / "check"),
    ]
    breakpoints.set("db", "stopping", None)
    roll = subprocess.Popen(
        [BIN / "gangway", "--config", lab.layout.client_config, *words, "--return"]
        + ["--max-pause", "60s"]
    )
    lab._drains.append(roll)
    for each in ("draining", "command", "check", "returning"):
        moves = each.endswith("ing")
        wait_for(lambda: breakpoints.caught_on("db", "stopping") or (folder / each).exists())
        if each == step:
            backup = site.backup()
        if each == "check":
            breakpoints.set("db", "stopping", None)
        if moves:
            breakpoints.release("db", "stopping", None)
        (folder / f"{each}.go").touch()
    assert roll.wait(120) == 0
    before = lab.log("db")

    restore_and_accept(site, backup)
    assert settle(site, fleet) == SOURCE
    wait_for(lambda: not site.status()["open_drains"])
    assert [each["state"] for each in site.ask("rolls", "list")] == ["CANCELLED"]
    assert not any(each["safe_to_switch_off"] for each in site.ask("drains", "list"))
    assert lab.log("db") == before and (folder / "command").read_text() == "ran\n"

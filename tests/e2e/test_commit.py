"""The time between a guest's handover and its move's commit."""

import contextlib
import itertools
import json

import pytest
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, scenario, vms, wait_for

GUEST = "web-0001"
STORE = ("control-1", "control-2", "control-3")


def mirror_of(host):
    """In a rack of two."""
    return host[:-1] + {"1": "2", "2": "1"}[host[-1]]


@contextlib.contextmanager
def resumed_in_a_drain(lab, rack="r01"):
    """Holds the guest at its destination, which has not synced its image. Yields the drain."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, "resumed", None)
    drain = lab.start_drain(rack)
    try:
        wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
        yield drain
    finally:
        breakpoints.release(GUEST, "resumed", None)


def test_nobody_is_told_of_a_commit_before_the_image_is_synced(lab, tmp_path):
    lab.up(scenario(vms(count=1), hosts=(1, 2)))
    with resumed_in_a_drain(lab) as drain:
        lab.command("strike", "pause", mirror_of(lab.log(GUEST)[-1]["host"]))
    wait_for(lambda: "moved to" in lab.layout.host("r01-h01").log.read_text())
    vm = lab.vms()[GUEST]
    seen = vm["rack"], vm["uncommitted_source"], vm["image_hosts"]
    assert seen == (
        "r02",
        "r01-h01",
        [],
    ), "violation: it is committed, though its mirror is stopped"
    refusal = lab.gangway("vm", "export-image", GUEST, tmp_path / "image", status=2)
    assert "not committed yet" in refusal.stderr
    [progress] = json.loads(lab.gangway("drains", "list", "--json").stdout)
    assert (progress["moves"]["committed"], progress["safe_to_switch_off"]) == (0, False)
    lab.command("undo", "pause")
    assert drain.wait(300) == 0
    assert len(lab.vms()[GUEST]["image_hosts"]) == 2
    assert lab.audit()["moves"]["committed"] == 1


@pytest.mark.long
def test_a_pause_does_not_wait_for_a_slow_disk(lab):
    """A sync takes longer than the limit allows a pause."""
    faults = [{"at": "0s", "do": "slow-disk", "target": "r02"}]
    document = scenario(vms(count=4), faults=faults) | {"limits": {"max_pause": "900ms"}}
    assert lab.run(document)["moves"]["committed"] == 4


@pytest.mark.long
@needs_root
@pytest.mark.parametrize("store", [(), STORE], ids=["store stays", "store too"])
def test_power_is_lost_on_any_set_of_hosts_before_the_commit(lab, store):
    lab.up(scenario(vms(count=1), hosts=(2, 2, 2)))
    saved_by_the_mirror = 0
    for chosen in itertools.product((False, True), repeat=3):
        rack = lab.vms()[GUEST]["rack"]
        with resumed_in_a_drain(lab, rack) as drain:
            source, destination = (line["host"] for line in lab.log(GUEST)[-2:])
            resumed = len(lab.log(GUEST)) - 1
            ends = source, destination, mirror_of(destination)
            hosts = [*store, *itertools.compress(ends, chosen)]
            # The destination is the last, or its guest could be restored on a host about to fail.
            for host in sorted(hosts, key=lambda each: each == destination):
                lab.command("strike", "power-loss", host)
        for host in hosts:
            lab.command("undo", "power-loss", host)
        assert drain.wait(300) == 0
        wait_for(lambda: lab.vms()[GUEST]["state"] == "running")
        if destination in hosts and source not in hosts:
            wait_for(lambda: len(lab.log(GUEST)) > resumed + 1)
            first, again = lab.log(GUEST)[resumed : resumed + 2]
            assert (again["event"], again["sha256"]) == ("resume", first["sha256"])
            # A new coordinator may see an unreachable destination before it learns of the loss. It
            # then has the image of that same pause saved from the mirror, and the move commits.
            moves = json.loads(lab.gangway("drains", "report", "--json").stdout)["moves"]
            handed_over = [move for move in moves if move.get("handed_over_unix_ms")]
            saved_by_the_mirror += bool(store) and len(handed_over) == 1
        lab.gangway("uncordon", rack)
    assert lab.audit()["moves"]["rebooted"] == 0
    events = [line["event"] for line in lab.log(GUEST)]
    # Twice from the source's paused instance, and twice from the image of an earlier move.
    assert list(itertools.pairwise(events)).count(("resume", "resume")) == 4
    # When both ends are off, the guest may first be sent back to a source that still seems live.
    events = json.loads(lab.gangway("events", "--limit", 1000, "--json").stdout)
    restores = [event["text"] for event in events if event["kind"] == "restored"]
    from_images = [text for text in restores if "paused instance" not in text]
    assert len(from_images) >= 2 + saved_by_the_mirror
    assert 2 - saved_by_the_mirror <= len(restores) - len(from_images) <= 4 - saved_by_the_mirror


@pytest.mark.long
def test_a_control_host_with_a_slow_disk_stops_leading_the_store(lab):
    """Syncs of 150 ms would lengthen every pause, and yet start no election."""

    def leaders():
        members = json.loads(lab.gangway("status", "--json").stdout)["store"]
        return {member["name"] for member in members if member.get("leader")}

    lab.up(scenario())
    (slow,) = wait_for(leaders)
    lab.layout.host(slow).slow_disk.write_text("150")
    wait_for(lambda: leaders() - {slow})
    lab.drain("r01")
    assert lab.audit()["moves"]["committed"] == 6


@pytest.mark.long
@pytest.mark.parametrize("moment", ["paused", "resumed"])
def test_a_move_whose_source_dies_has_no_stats_and_its_pages_still_count(lab, moment):
    lab.up(scenario(vms(count=1, dirty="0kB/s"), hosts=(1, 2)))
    planned = json.loads(lab.gangway("drain", "r01", "--dry-run", "--json").stdout)["core_bytes"]
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, moment, None)
    drain = lab.start_drain("r01")
    wait_for(lambda: breakpoints.caught_on(GUEST, moment))
    lab.command("strike", "kill", "r01-h01")
    breakpoints.release(GUEST, moment, None)
    lab.command("undo")
    assert drain.wait(300) == 0
    report = json.loads(lab.gangway("drains", "report", "--json").stdout)
    first = report["moves"][0]
    assert "stats" not in first and first["received"]["crossed"] > 0
    assert report["drain"]["pages"]["wire_bytes"] > planned / 2

"""Whatever fails in a running domain's move, its disks end on one host with every flushed write."""

import contextlib
import json
import threading

import libvirt
import pytest
from gangway_lab import linux
from harness import needs_root, wait_for
from local_files import DESTINATION, MIB, SOURCE
from running_disks import DISKS, STEPS, RunningFleet
from test_local_disk_faults import bring_back, refusal, trouble_of
from test_wrong_store import disputing, exchange_store

pytestmark = [needs_root, pytest.mark.long]
slow = pytest.mark.slow

HANDED_OVER = ["handed over", "resuming", "committed"]


def cases(*faults):
    every = [(s, f, host) for s in STEPS for f in faults for host in (SOURCE, DESTINATION)]
    return [pytest.param(*case, marks=[slow]) for case in every]


def hosts_that_could_boot(fleet):
    """Even without their move files."""
    defined = {host for host, copy in fleet.copies("db").items() if copy.persistent}
    return {host for host in defined if DISKS.keys() & {*fleet.names(host)}}


@pytest.mark.parametrize("step, fault, target", cases("power-loss", "kill"))
def test_a_crash_loses_no_write(lab, step, fault, target):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step)
    assert hosts_that_could_boot(fleet) == {DESTINATION if step in HANDED_OVER else SOURCE}
    if step == "committed":
        fleet.change(DESTINATION)
    with fleet.lock:
        fleet.cut_power(target, fault, confirm=False)
    released.set()
    bring_back(fleet)
    drain.wait(300)
    keeper = fleet.assert_whole_on_one_host()
    assert keeper == DESTINATION or step not in HANDED_OVER or fault == "kill"


@pytest.mark.parametrize("step, fault, target", cases("pause", "full"))
def test_a_host_that_stops_or_is_full_loses_no_write(lab, step, fault, target):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step, max_pause="5s")
    fleet.is_writing = fault == "pause" or target != SOURCE
    with contextlib.ExitStack() as trouble:
        with fleet.lock:
            if fault == "full":
                trouble.enter_context(fleet.filled(target))
            else:
                lab.command("strike", "pause", target)
                trouble.callback(lab.command, "undo")
        released.set()
        with contextlib.suppress(Exception):
            drain.wait(8)  # longer than the pause may be
    drain.wait(300)
    fleet.assert_whole_on_one_host()


@slow
def test_a_destination_whose_disk_stalls_cancels_the_pause_before_the_disks_are_given_up(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("pausing", max_pause="5s")
    gave_up, may_give_up = fleet.holds["giving up"] = threading.Event(), threading.Event()
    may_give_up.set()
    disk = fleet.images(DESTINATION).resolve().parents[2]
    linux.tool("fsfreeze", "--freeze", disk)
    try:
        fleet.change(SOURCE)
        released.set()
        wait_for(lambda: fleet.copy(SOURCE, "db").state == "paused")
        wait_for(lambda: fleet.copy(SOURCE, "db").state == "running")
        assert not gave_up.is_set()
    finally:
        linux.tool("fsfreeze", "--unfreeze", disk)
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION


@slow
def test_a_last_round_that_is_late_ends_the_pause(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("last round", max_pause="5s")
    lab.command("strike", "pause", DESTINATION)
    released.set()
    wait_for(lambda: fleet.copy(SOURCE, "db").state == "running", 15)
    fleet.change(SOURCE)
    lab.command("undo")
    drain.wait(300)
    fleet.assert_whole_on_one_host()


def test_a_retry_after_its_destination_has_started_sends_little(lab):
    fleet = RunningFleet(lab)
    fleet.write_noise(32 * MIB)
    drain, released = fleet.drain_until("pausing")
    fleet.cut_power(SOURCE, "kill", confirm=False)
    released.set()
    bring_back(fleet)
    assert drain.wait(300) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION
    assert 32 * MIB < fleet.crossed_to(DESTINATION) < 40 * MIB


@slow
def test_a_torn_copy_is_not_kept_for_a_source_that_is_off(lab):
    fleet = RunningFleet(lab)
    _, released = fleet.drain_until("last round")
    fleet.cut_power(SOURCE)
    released.set()
    wait_for(lambda: "with its local disks" in trouble_of(lab))
    wait_for(lambda: "has no copy" in refusal(lab, "--on", DESTINATION, "--accept-old-disks"))
    wait_for(lambda: not fleet.copy(DESTINATION, "db") and not fleet.hidden(DESTINATION, ".moving"))
    lab.gangway("drains", "cancel")
    bring_back(fleet)
    assert fleet.assert_whole_on_one_host() == SOURCE


@slow
@pytest.mark.parametrize("accepts", [False, True])
def test_the_disks_stay_with_a_destination_that_is_off(lab, accepts):
    fleet = RunningFleet(lab)
    _, released = fleet.drain_until("resuming")
    fleet.cut_power(DESTINATION)
    released.set()
    wait_for(lambda: "for good, run `gangway vm settle" in trouble_of(lab))
    assert f"belong to {DESTINATION}" in refusal(lab, "--on", SOURCE)
    with pytest.raises(libvirt.libvirtError):
        fleet.domain(SOURCE, "db").resume()
    if accepts:
        lab.gangway("vm", "settle", "db", "--on", SOURCE, "--accept-old-disks")
    bring_back(fleet)
    if accepts:
        wait_for(lambda: fleet.hidden(DESTINATION, ".kept"))
        wait_for(lambda: len(fleet.hidden(DESTINATION)) == len(DISKS))
        for kept in fleet.hidden(DESTINATION, ".kept"):
            (fleet.images(DESTINATION) / kept).unlink()
    assert fleet.assert_whole_on_one_host() == (SOURCE if accepts else DESTINATION)


@slow
def test_a_store_that_is_lost_lets_nobody_accept_a_torn_copy(lab):
    fleet = RunningFleet(lab)
    exchange_store(lab, save_as="backup", put_back="backup")
    _, released = fleet.drain_until("last round")
    fleet.cut_power(SOURCE, confirm=False)
    lab.command("strike", "power-loss", DESTINATION, "--no-confirm")
    released.set()
    exchange_store(lab, save_as="real", put_back="backup")
    bring_back(fleet)
    wait_for(lambda: len(disputing(lab)) == 2)
    lab.gangway("store", "accept", json.loads(lab.gangway("status", "--json").stdout)["store_id"])
    wait_for(lambda: "only a part" in refusal(lab, "--on", DESTINATION, "--accept-old-disks"))
    lab.gangway("vm", "settle", "db", "--on", SOURCE)
    assert fleet.assert_whole_on_one_host() == SOURCE

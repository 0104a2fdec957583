"""However a move ends, its guest is as its owner last asked, and has its lease if it runs."""

import os
import threading

import pytest
from crossings import DESTINATION, Crossings, name_of
from harness import needs_root, wait_for
from last_rounds import SOURCE, Guest, as_the_pause_begins, patient_fleet
from leases import lock_manager
from libvirt_relay import relay_calls
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]


@pytest.fixture
def fleet(lab):
    return patient_fleet(lab, (1, 1))


@pytest.fixture
def leases(fleet):
    with lock_manager(fleet) as count:
        yield count


def at(name):
    return lambda calls: calls[-1] == name


def after(name):
    return lambda calls: name in calls[:-1]


def as_the_last_rounds_begin(calls):
    return "quiet stop" in calls and calls[-1] == "query-status"


def test_a_guest_is_as_its_owner_last_asked_after_an_abort(fleet, leases):
    cross = Crossings(fleet, leases).run
    assert cross(after("confirm"), "suspend", is_late=True)
    assert cross(after("confirm"), "suspend", ["kill", "libvirtd"], is_late=True)
    # Only here may it run, with an event: the quiet stop might have paused it as libvirtd died.
    assert cross(at("quiet stop"), "suspend", ["kill", "libvirtd"])


def test_a_guest_runs_on_if_libvirtd_dies_before_it_gives_up_the_lease(lab, fleet, leases):
    Guest(fleet, "web")
    with as_the_pause_begins(lab, "web", lambda: fleet.drain("r01", "--detach")):
        lab.command("strike", "kill-libvirtd", SOURCE)
    wait_for(lambda: lab.log("web")[-1]["event"] == "pause")
    assert leases() == 1
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(SOURCE)
    running = Copy("running", True, False)
    wait_for(lambda: fleet.copies("web") == {DESTINATION: running}, 120)
    assert leases() == 1


def test_an_arrival_that_its_owner_resumes_keeps_its_lease(lab, fleet, leases):
    """A new daemon asks whether it has run, for which QEMU stops and resumes a running guest."""
    holds, reached, released = {"resume"}, set(), threading.Event()

    def hold(procedure, message):
        if (name := name_of(procedure, message)) not in holds:
            return message
        reached.add(name)
        released.wait()
        return b"" if name == "resume" else message

    relay_calls(lab, fleet, DESTINATION, hold)
    Guest(fleet, "web")
    drain = lab.start_drain("r01")
    try:
        wait_for(lambda: "resume" in reached)
        lab.command("strike", "kill", DESTINATION)
        holds = {"begin", "xen-save-devices-state"}
        lab.command("undo", "kill")
        wait_for(lambda: "xen-save-devices-state" in reached)
        fleet.domain(DESTINATION, "web").resume()
    finally:
        released.set()
    assert drain.wait(300) == 0
    assert fleet.wait_until_at_rest("web", Copy("running", True, False)) == DESTINATION
    assert leases() == 1


@pytest.mark.slow
def test_a_guest_is_as_its_owner_last_asked_after_a_cancelled_move(fleet, leases):
    cross = Crossings(fleet, leases).run
    assert cross(at("suspend"), faults=["cancel"])
    assert cross(as_the_last_rounds_begin, "suspend", ["cancel"])
    assert cross(after("confirm"), faults=["cancel"], is_late=True)


@pytest.mark.slow
@pytest.mark.parametrize("is_late", [False, True], ids=["in time", "late"])
@pytest.mark.parametrize("faults", ["", "cancel", "kill", "libvirtd", "kill libvirtd"])
@pytest.mark.parametrize("owner", [None, "suspend", "resume"])
def test_each_call_is_crossed(fleet, leases, owner, faults, is_late):
    """With a late pause, it begins at that pause, and ends as the next attempt begins."""
    crossings = Crossings(fleet, leases)
    since = lambda calls: calls[calls.index("query-migrate") :] if "query-migrate" in calls else []
    step = int(os.environ.get("EVERY_NTH_CALL", 1))
    for number in range(1, 1000, step):
        is_wanted = lambda calls: len(since(calls) if is_late else calls) == number
        print(f"call {number}", end=": ")
        calls = crossings.run(is_wanted, owner, faults.split(), is_late)
        print(calls and calls[-1])
        if not calls or (is_late and "quiet stop" in since(calls)):
            break

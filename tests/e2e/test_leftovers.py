"""A copy that a killed daemon left behind is ended, even if its guest has been deleted since."""

import subprocess
import time

import pytest
from harness import Breakpoints, paused_in_a_drain, scenario, vms, wait_for

GUEST = "web-0001"


def processes(lab):
    lines = subprocess.check_output(["ps", "-eww", "-o", "pid,args"], text=True).splitlines()
    marks = ("gangway-guest", str(lab.layout.root), GUEST)
    return [line for line in lines if all(mark in line for mark in marks)]


def kill_destination_in_the_pause(lab):
    with paused_in_a_drain(lab, GUEST):
        lab.command("strike", "kill", lab.vms()[GUEST]["destination"])


def kill_source_at_the_commit(lab):
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(GUEST, "paused", None)
    lab.start_drain("r01")
    wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
    breakpoints.set(GUEST, "committed", None)
    breakpoints.release(GUEST, "paused", None)
    wait_for(lambda: breakpoints.caught_on(GUEST, "committed"))
    lab.command("strike", "kill", "r01-h01")
    breakpoints.release(GUEST, "committed", None)
    time.sleep(3)


@pytest.mark.long
@pytest.mark.parametrize("strike", [kill_destination_in_the_pause, kill_source_at_the_commit])
def test_a_deleted_guest_leaves_no_copy(lab, strike):
    lab.up(scenario(vms(count=1), hosts=(1, 3)))
    strike(lab)
    lab.gangway("vm", "delete", GUEST)
    time.sleep(4)
    lab.command("undo", "kill")
    time.sleep(20)
    assert processes(lab) == []

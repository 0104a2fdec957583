"""An emulated guest's destination cannot hear that its handover was decided, and its daemon then
dies for 20 s. The guest stays paused meanwhile. Only a domain's move waits for its destination's
report, so this pause is reported as a short one.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import time

from common import lab_up
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from handover_lab import NotSetUp, deaf_to_the_store, last_drain, run, start_drain, within
from harness import scenario, vms, wait_for

GUEST, LIMIT, FAULT = "web-0001", 5, 20


def arriving(lab):
    """The new instance's process and host."""
    (pid,) = [
        pid
        for pid in processes.descendants(int(lab.layout.reaper_pid.read_text()))
        if "gangway-guest" in str(processes.arguments(pid)[:1]) and pid != lab.log(GUEST)[0]["pid"]
    ]
    return pid, lab.vms()[GUEST]["destination"]


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 3))) as lab:
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "paused", None)
        drain = start_drain(lab, "r01", max_pause=f"{LIMIT}s")
        wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
        instance, host = arriving(lab)
        os.kill(instance, signal.SIGSTOP)
        breakpoints.release(GUEST, "paused", None)
        time.sleep(0.5)  # for the root to arrive
        with deaf_to_the_store(lab, host):
            os.kill(instance, signal.SIGCONT)
            if not within(20, lambda: lab.vms()[GUEST]["host"] == host):
                raise NotSetUp("the handover was not decided")
            lab.command("strike", "kill", host)
        time.sleep(FAULT)
        lab.command("undo")
        wait_for(lambda: lab.log(GUEST)[-1]["event"] == "resume")
        drain.wait(200)
        paused, resumed = lab.log(GUEST)[-2:]
        real = (resumed["monotonic_ns"] - paused["monotonic_ns"]) / 1e9
        moves = last_drain(lab)["moves"]
        told = max(int(move.get("stats", {}).get("pause_us", 0)) for move in moves) / 1e6
        return told < real / 2, f"a pause of {real:.1f} s is reported as {told:.1f} s"


run(main)

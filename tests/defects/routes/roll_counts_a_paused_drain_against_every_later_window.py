"""A roll's first drain is paused for a while. No later window that is shorter than that pause starts a rack.

With a pause from one night to the next, the roll can never go on with --until. The control does not pause.
"""

# Slow: it pauses for 35 s; roll_test.cc has the rule.

import signal
import time

from faults_lab import Bug, CONTROL, PAUSE, SOURCE, ask, attempt, held, run, spawn, watch
from domains import Fleet
from harness import wait_for

PAUSED, WINDOW = 35, 30  # seconds


def case(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    watch(lab, "web")
    fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    roll = ["roll", "r01", "r02", "--reboots=false", "--run", "true", *PAUSE]
    with held(lab, "web", "paused") as reached:
        first = spawn(lab, *roll)
        reached()
        first.send_signal(signal.SIGINT)
        first.wait(30)
        if not CONTROL:
            lab.gangway("drains", "pause")
    time.sleep(PAUSED)
    if not CONTROL:
        lab.gangway("drains", "resume")
    wait_for(lambda: ask(lab, "drains", "list")[0]["state"] == "FINISHED")
    for _ in range(3):
        status, said = attempt(lab, *roll, "--until", f"{WINDOW}s")
        if status == 0:
            return "the roll has ended"
    assert "would take about" in said
    raise Bug(f"three new windows of {WINDOW} s each were called too short for one tiny domain")


run(case)

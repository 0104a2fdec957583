"""A staging at a low cap is still at work when r01 gets another guest. `gangway stage r01` is repeated,
"to bring it up to date". A repeat begins a new round only if the last has ended, so this one waits for
the old plan. It exits with 0 and calls every guest staged, although the new one is neither staged nor
named. Control: the first round has ended before the repeat."""

# Slow: the first round must outlast a guest's move.

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge


def case():
    guests = vms(count=2, memory="16MiB"), vms("new", count=1, memory="1MiB", rack="r03")
    with lab_up(scenario(*guests, hosts=(2, 2, 1))) as lab:
        staging = lab.stage("r01", "--to", "r02", "--cap", "8Mbps", "--detach")["id"]
        staged = lambda: next(d for d in ask(lab, "drains", "list") if d["id"] == staging)["staged"]
        wait_for(lambda: staged()["guests"] == 2)
        lab.gangway("vm", "move", "new-0001", "--to", "r01", "--max-pause", "60s")
        if not WITH_TRIGGER:
            wait_for(lambda: staged()["ready"])
        assert staged()["ready"] != WITH_TRIGGER
        print(lab.gangway("stage", "r01").stdout[-300:])
        there, done = len(ask(lab, "vm", "list", "--on", "r01")), staged()["staged_guests"]
        return done < there, f"`stage` exited with 0, and has staged {done} of r01's {there} guests"


judge(case)

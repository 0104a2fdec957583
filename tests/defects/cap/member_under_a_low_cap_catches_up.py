"""A control host stands in rack r01, which has the lowest cap that is accepted. Its member of the
store misses some megabytes, once in a partition and once in a reboot. Each time it must catch up,
so that the store can lose another member. The arguments `partition` and `power-loss` choose one.
"""

# Breaks: G1, B2

import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import within
from steps import STILL, coordinator, edit_config, judge
from storage_lab import etcdctl
from uplinks import lowest_cap

MISSED = 4  # megabytes, which that cap needs seconds for


def is_whole(lab):
    return all(each["healthy"] and not each["learner"] for each in ask(lab, "status")["store"])


def case():
    guests = vms(count=1, memory="16KiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 1), cap="400Mbps")) as lab:
        controls = {name for name, host in lab.hosts().items() if not host["rack"]}
        behind, second = sorted(controls - {coordinator(lab)})
        edit_config(lab, behind, lambda config: config.update(rack="r01"))
        lab.command("strike", "kill", behind)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
        lowest = lambda: f"{lowest_cap(lab, 'r01')}Mbps"  # which grows with the store
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", lowest())[0] == 0)
        took = {}
        for fault in sys.argv[1:] or ("partition", "power-loss"):
            wait_for(lambda: is_whole(lab))
            lab.command("strike", fault, behind)
            wait_for(lambda: not is_whole(lab))
            wait_for(lambda: attempt(lab, "cordon", "r02")[0] == 0)  # the store has a leader
            for each in range(MISSED * 10):
                etcdctl(lab, second, "put", f"~ballast/{each}", "x" * 100_000)
            lab.command("undo")
            began = time.monotonic()
            if not within(60, lambda: is_whole(lab)):
                return True, f"{behind} has not caught up in the minute after a {fault}"
            took[fault] = round(time.monotonic() - began, 1)
        lab.command("strike", "partition", second)
        writes = within(30, lambda: attempt(lab, "uncordon", "r02")[0] == 0)
        return not writes, f"seconds to catch up: {took}; the store does without {second}: {writes}"


judge(case)

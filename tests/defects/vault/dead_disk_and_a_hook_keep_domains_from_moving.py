"""The disk of a libvirt host's data_dir dies. The host has an `after_move` hook, and cannot note that
it is due, so none of its domains can be moved away. With `control`, the disk dies but there is no hook.
"""

# Breaks: none

import sys

from small import A, logged, run, soon, start_drain
from storage_lab import fail_disk


def case(lab, fleet):
    if "control" not in sys.argv:
        fleet.configure([A], "hooks", after_move=["true"])
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    fail_disk(lab.hosts()[A]["data_dir"])
    process = start_drain(lab, "r01")
    soon(lambda: process.poll() is not None, 120)
    logged(fleet, A, "hook")
    stays = fleet.running().get("web") == A
    return stays, f"the drain's status is {process.poll()}; the domain is {fleet.copies('web')}"


run(case)

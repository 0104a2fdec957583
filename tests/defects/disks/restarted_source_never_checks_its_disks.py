"""The source's daemon restarts after the handover. A write that nothing has seen is then never found, and the only
file that has it becomes an ordinary old copy.

Control: the daemon does not restart.
"""

# Open: the digests of the chunks end with the daemon. The report says that the check was skipped.
# Breaks: Q1
# Slow: it is a known limit, and needs a write that gets past two guards.

from disks_lab import TRIGGER, run_with_disks
from harness import wait_for
from local_files import SOURCE
from virt import move_files


def case(lab, fleet):
    drain, released = fleet.drain_until("handed over")
    (hidden,) = fleet.hidden(SOURCE, "data.raw.moving")
    with open(fleet.images(SOURCE) / hidden, "r+b") as file:
        file.write(b"unseen")
    if TRIGGER:
        fleet.restart([SOURCE])
    released.set()
    drain.wait(200)
    wait_for(lambda: not move_files(lab))
    return not fleet.hidden(SOURCE, ".kept"), f"the source has {fleet.hidden(SOURCE)}"


run_with_disks(case)

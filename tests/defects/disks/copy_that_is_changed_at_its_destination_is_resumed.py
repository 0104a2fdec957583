"""Another program of root's writes into the hidden copy of a running guest's disk. The guest must not resume on it.

Control: nobody touches the copy.
"""

# Breaks: Q1
# Slow: tests/unit/libvirt/other_writers_test.cc has the short form.

import os

from disks_lab import TRIGGER, has_all_writes, run_with_disks
from harness import wait_for
from local_files import DESTINATION
from running_disks import SIZE
from virt import move_files


def case(lab, fleet):
    drain, released = fleet.drain_until("round")
    (hint,) = fleet.hidden(DESTINATION, "data.raw.hint")
    if TRIGGER:
        with open(fleet.images(DESTINATION) / hint, "r+b") as file:
            os.pwrite(file.fileno(), b"damage", SIZE // 2)
    released.set()
    drain.wait(200)
    wait_for(lambda: not move_files(lab))
    (keeper,) = fleet.copies("db")
    is_right = has_all_writes(fleet, keeper)
    return not is_right, f"its disks on {keeper} are {'right' if is_right else 'wrong'}"


run_with_disks(case)

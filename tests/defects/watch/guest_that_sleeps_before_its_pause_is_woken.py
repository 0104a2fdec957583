"""A guest goes to sleep (S3) just before the pause of its move. It is awake after the drain, although nobody
has asked for that.
"""

# Open: QEMU 7.2 wakes a guest to save it.
# Breaks: H2
# Slow: up to twelve drains, each of which races for the moment

import time

from rounds_lab import drain_and_act_just_before_the_pause

from harness import wait_for
from last_rounds import SLEEP, Guest
from small import end_of, patient, run
from virt import move_files

TRIES = 12


def case(lab, fleet):
    patient(lab, fleet)
    for number in range(TRIES):
        name = f"web-{number}"
        guest = Guest(fleet, name, SLEEP, "<pm><suspend-to-mem enabled='yes'/></pm>", halts=False)

        def fall_asleep():
            time.sleep(number * 0.002)
            guest.obey()

        end_of(lab, drain_and_act_just_before_the_pause(lab, fleet, name, fall_asleep))
        wait_for(lambda: not move_files(lab) and len(fleet.copies(name)) == 1)
        ((host, copy),) = fleet.copies(name).items()
        assert (lab.layout.guests / f"{name}.img").read_bytes()[512:514] == b"\0\0"
        if copy.state == "running":
            return True, f"{name} had gone to sleep, and runs on {host}: {guest.aborts()}"
        fleet.domain(host, name).destroy()
    raise AssertionError(f"each of {TRIES} drains has missed the moment, or the defect is gone")


run(case, hosts=(1, 1))

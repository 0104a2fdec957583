"""The reader of a guest's virtio channel catches up just after the handover. The old QEMU notes
that in its own, abandoned copy of the memory. The guest has arrived whole, but Gangway records
a broken promise. No pause in the cluster is ever short again. With the argument `control`,
nothing is read at that moment.
"""

# Open: expected to fail until this defect is fixed.

import sys

from channel import bytes_after_move, read_all, start_guest
from common import attempt
from harness import wait_for
from small import A, drain, end_of, held_at, patient, run, start_drain
from tiny import moves

NAME = "logger"


def case(lab, fleet):
    patient(lab, fleet)
    reader = start_guest(lab, fleet, NAME)
    with held_at(
        lab, NAME, "committed"
    ) as arrive:  # the state is saved and loaded, and the handover is decided
        process = start_drain(lab, "r01")
        arrive()
        if "control" not in sys.argv:
            print(f"the host read {read_all(reader, 1)} bytes from the old instance")
    print("the drain:", end_of(lab, process))
    carried = bytes_after_move(lab, fleet, NAME)
    print(f"the channel has carried {carried} bytes since the move")
    assert carried > 0
    status = [line for line in attempt(lab, "status")[1].splitlines() if "BROKEN" in line]
    print("gangway status:", status)

    lab.gangway("uncordon", "r01")
    fleet.start(A, "other")
    wait_for(lambda: fleet.running().get("other") == A)
    drain(lab, "r01")
    check = moves(lab)[-1]["stats"]["pause"]["source"]
    print("the pause of another guest, in the next drain:", check)
    return (
        status or check.get("read_all"),
        "a broken promise is recorded, and later pauses read all memory"
        if status
        else "no promise is called broken",
    )


run(case)

"""A domain of the machine type pc-i440fx-2.3 is suspended in the last rounds of its move, long before
the pause. No fault is struck. It must still be suspended after the drain.

With `control`, its machine type is pc-i440fx-2.4."""

from rounds_lab import CONTROL as IS_CONTROL

from domains import xml
from harness import wait_for
from small import A, end_of, in_last_rounds, patient, run, with_breakpoints
from tiny import moves
from virt import move_files

MACHINE = "pc-i440fx-2.4" if IS_CONTROL else "pc-i440fx-2.3"


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "old")
    domain = fleet.connection(A).defineXML(xml("old").replace("'pc'", f"'{MACHINE}'"))
    domain.create()
    fleet.wait_until_listed({"old": A})
    with in_last_rounds(lab, fleet, "old", "r01") as drain:
        domain.suspend()
    print("the drain:", end_of(lab, drain), [move["outcome"] for move in moves(lab)])
    wait_for(lambda: not move_files(lab) and len(fleet.copies("old")) == 1)
    ((host, copy),) = fleet.copies("old").items()
    print("its events:", [event["kind"] for event in lab.events("old")])
    return copy.state != "paused", f"the suspended {MACHINE} is {copy.state} on {host}"


run(case, hosts=(1, 1))

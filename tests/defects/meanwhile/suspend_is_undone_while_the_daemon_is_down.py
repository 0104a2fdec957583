"""A user suspends a domain in the last rounds of its move. The source's libvirtd and daemon both
die before the daemon has looked again. The domain must stay suspended.
"""

from harness import wait_for
from last_rounds import Guest, in_last_rounds
from small import A, patient, run, soon


def case(lab, fleet):
    patient(lab, fleet)
    guest = Guest(fleet, "web")
    with in_last_rounds(lab, guest) as (drain, _):
        lab.command("strike", "pause", A)
        guest.domain.suspend()
        lab.command("strike", "kill-libvirtd", A)
        lab.command("strike", "kill", A)
        lab.command("undo", "kill-libvirtd")
        lab.command("undo", "kill")
    drain.wait(120)
    fleet._connections.pop(A, None)
    wait_for(guest.states)
    soon(lambda: lab.vms()["web"]["state"] == "suspended", 10)
    states = guest.states()
    return "running" in states.values(), f"its copies are {states}"


run(case)

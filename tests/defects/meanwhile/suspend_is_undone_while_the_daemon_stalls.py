"""A user suspends a domain in the last rounds of its move, and libvirtd dies and is back before
the source's daemon has looked again. The drain is cancelled.
The domain must stay suspended. The daemon is stopped for that time.
With `control`, it is not.
"""

import sys
import threading

from harness import wait_for
from last_rounds import Guest, in_last_rounds
from small import A, is_left_suspended, patient, run, soon
from virt import Hosts


def case(lab, fleet):
    patient(lab, fleet)
    guest = Guest(fleet, "web")
    with in_last_rounds(lab, guest) as (drain, _):
        if "control" not in sys.argv:
            lab.command("strike", "pause", A)
        guest.domain.suspend()
        lab.command("strike", "kill-libvirtd", A)
        lab.command("undo", "kill-libvirtd")
        wait_for(lambda: Hosts(lab).copies("web"))
        if "control" not in sys.argv:
            lab.command("undo", "pause", A)
        cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
        cancelling.start()
        wait_for(lambda: "cancelling a domain's migration" in fleet.log(A))
    cancelling.join()
    drain.wait(120)
    fleet._connections.pop(A, None)
    wait_for(lambda: guest.states().get("r01") in ("running", "paused"))
    soon(lambda: is_left_suspended(lab, "web"), 10)
    states = guest.states()
    return "running" in states.values(), f"its copies are {states}"


run(case)

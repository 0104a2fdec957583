"""A user suspends a domain in the last rounds of its move, and libvirtd is stopped just then with
SIGTERM, as by `systemctl restart`. Gangway's daemon runs all the while. The domain must stay
suspended. With `control`, libvirtd gets SIGKILL. If the daemon happens to look between the two
commands, this passes without testing anything.
"""

import os
import signal
import sys
import threading

from gangway_lab import processes
from harness import wait_for
from last_rounds import Guest, in_last_rounds
from small import A, is_left_suspended, patient, run, soon
from virt import libvirtd_of


def case(lab, fleet):
    patient(lab, fleet)
    guest = Guest(fleet, "web")
    libvirtd = libvirtd_of(lab, A)
    with in_last_rounds(lab, guest) as (drain, _):
        guest.domain.suspend()
        os.kill(libvirtd, signal.SIGKILL if "control" in sys.argv else signal.SIGTERM)
        cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
        cancelling.start()
        wait_for(lambda: not processes.is_alive(libvirtd))
        lab.command("strike", "kill-libvirtd", A)
        wait_for(lambda: "cancelling a domain's migration" in fleet.log(A))
        lab.command("undo", "kill-libvirtd")
    cancelling.join()
    drain.wait(120)
    fleet._connections.pop(A, None)
    wait_for(lambda: guest.states().get("r01") in ("running", "paused"))
    soon(lambda: is_left_suspended(lab, "web"), 10)
    states = guest.states()
    return "running" in states.values(), f"its copies are {states}"


run(case)

"""A source's daemon dies as its domain is paused for a move, and libvirt lets the guest run on. The
administrator finishes the job with `virsh migrate`, to a host whose daemon is down too, and reboots
the source. The domain must not be started there again.
With `stop`, no other daemon is down, and the domain is destroyed: it must stay off.
With `control`, the daemon dies with no move open."""

# Breaks: A5 H1 H4

import sys

from harness import wait_for
from small import A, B, MIGRATE, kill_source_in_the_pause, run, soon, with_breakpoints
from virt import move_files


def case(lab, fleet):
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    if "control" in sys.argv:
        lab.command("strike", "kill", A)
    else:
        kill_source_in_the_pause(lab, fleet, "web", "r01")
        assert A in move_files(lab)
        lab.gangway("uncordon", "r01")
    if "stop" in sys.argv:
        domain.destroy()
    else:
        lab.command("strike", "kill", B)
        domain.migrateToURI3(fleet.uris[B], {}, MIGRATE)
        wait_for(lambda: states() == {B: "running"})
    fleet.cut_power(A)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(A)
    wait_for(lambda: A not in move_files(lab))
    soon(lambda: states().get(A) == "running", 5)
    return states().get(A) == "running", f"its copies: {states()}"


run(case)

"""A destination's daemon dies just as a domain with autostart has resumed there. The administrator
takes the domain on with `virsh migrate --undefinesource`, to a host whose daemon is stopped too. The first
daemon returns. It must not start the domain again.
With `control`, the daemon dies once the drain has ended."""

# Breaks: A5 H1 H4

import sys

from harness import wait_for
from small import A, B, B2, MIGRATE, arriving_qemu, end_of, held_at, run, soon, start_drain
from small import with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    if "control" in sys.argv:
        assert end_of(lab, start_drain(lab, "r01"))[0] == 0
        host = fleet.running()["web"]
        lab.command("strike", "kill", host)
    else:
        with held_at(lab, "web", "resumed") as arrive:
            start_drain(lab, "r01", "--detach")
            arrive()
            host = arriving_qemu(lab, "web")[1]
            lab.command("strike", "kill", host)
    other = B2 if host == B else B
    wait_for(lambda: states()[host] == "running")
    lab.command("strike", "pause", other)
    fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, MIGRATE)
    wait_for(lambda: host not in states())
    lab.command("undo", "kill")
    soon(lambda: states().get(host) == "running", 40)
    return states().get(host) == "running", f"its copies: {states()}"


run(case)

"""The store is lost just as a domain with autostart has resumed at its destination. The
administrator takes the domain on with `virsh migrate --undefinesource`. The store returns, and
later the host that it has left is rebooted. The domain must not start there.
With `control`, the store is lost once the drain has ended."""

# Breaks: A5 H1 H4

import contextlib
import sys

from common import attempt
from harness import wait_for
from small import A, B, B2, MIGRATE, arriving_qemu, end_of, held_at, run, soon, start_drain
from small import CONTROL, with_breakpoints
from virt import move_files


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}

    def lose_the_store():
        for each in CONTROL:
            lab.command("strike", "pause", each)

    with contextlib.ExitStack() as faults:
        faults.callback(lab.command, "undo", "pause")
        if "control" in sys.argv:
            assert end_of(lab, start_drain(lab, "r01"))[0] == 0
            host = fleet.running()["web"]
            lose_the_store()
        else:
            with held_at(lab, "web", "resumed") as arrive:
                start_drain(lab, "r01", "--detach")
                arrive()
                host = arriving_qemu(lab, "web")[1]
                lose_the_store()
        other = B2 if host == B else B
        wait_for(lambda: states()[host] == "running")
        fleet.domain(host, "web").migrateToURI3(fleet.uris[other], {}, MIGRATE)
        wait_for(lambda: host not in states())
    wait_for(lambda: attempt(lab, "vm", "list")[0] == 0)
    wait_for(lambda: fleet.running() == {"web": other})
    soon(lambda: not move_files(lab), 20)
    print(fleet.copies("web"), attempt(lab, "events")[1])
    fleet.cut_power(host)
    lab.command("undo")
    soon(lambda: states().get(host) == "running", 20)
    return states().get(host) == "running", f"its copies: {states()}"


run(case)

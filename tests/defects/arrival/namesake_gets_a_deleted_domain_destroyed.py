"""A source's daemon dies in a move's pause. The move aborts, and libvirt lets the guest run on. The
administrator takes it off the list with `gangway vm delete`, which leaves a domain as it is. Another
domain of that name (with another UUID) is then started on another host. The source's next daemon must
not end the first guest.
With `control`, there is no namesake. With `suspended`, there is none either, but the guest is
suspended with virsh, and run_dir is emptied."""

# Breaks: B4 C2

import sys

from common import attempt
from domains import xml
from harness import wait_for
from small import A, B, run, soon
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir
from virt import qemu_processes


def case(lab, fleet):
    start(lab, fleet, "web")
    (pid,) = qemu_processes(lab, "web")
    with drain_held(lab, "web", "paused"):
        lab.command("strike", "kill", A)
    wait_for(lambda: not lab.vms()["web"]["destination"])
    attempt(lab, "drains", "cancel")
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    wait_for(lambda: states() == {A: "running"})
    wait_for(lambda: attempt(lab, "vm", "delete", "web")[0] == 0)
    if "suspended" in sys.argv:
        fleet.domain(A, "web").suspend()
        if "kept" not in sys.argv:
            empty_run_dir(lab, A)
    elif "control" not in sys.argv:
        other = fleet.connection(B).createXML(xml("web"))
        assert other.UUIDString() != fleet.domain(A, "web").UUIDString()
        wait_for(lambda: fleet.running() == {"web": B})
    lab.command("undo", "kill")
    has_ended = lambda: pid not in qemu_processes(lab, "web")
    soon(lambda: has_ended() or A in fleet.running().values(), 30)
    print("\n".join(line[:240] for line in fleet.log(A).splitlines()[-12:]))
    print(attempt(lab, "events")[1][-900:])
    return has_ended(), f"its copies are {fleet.copies('web')}; listed: {fleet.running()}"


run(case)

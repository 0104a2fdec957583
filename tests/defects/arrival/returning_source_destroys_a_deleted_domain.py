"""A source's daemon dies in a move's pause. The move aborts, and libvirt lets the guest run on.
The administrator takes it off the list with `gangway vm delete`, which leaves a domain as it is, and
run_dir is emptied. The next daemon must not end that guest.
With `kept`, run_dir stays. With `control`, the record is not deleted."""

# Breaks: B4 C2

import sys

from common import attempt
from harness import wait_for
from small import A, run
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir
from virt import qemu_processes


def case(lab, fleet):
    start(lab, fleet, "web")
    with drain_held(lab, "web", "paused"):
        lab.command("strike", "kill", A)
    wait_for(lambda: not lab.vms()["web"]["destination"])
    attempt(lab, "drains", "cancel")
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    wait_for(lambda: states() == {A: "running"})
    if "control" not in sys.argv:
        wait_for(lambda: attempt(lab, "vm", "delete", "web")[0] == 0)
    if "kept" not in sys.argv:
        empty_run_dir(lab, A)
    lab.command("undo", "kill")
    wait_for(lambda: not qemu_processes(lab, "web") or fleet.running() == {"web": A})
    has_ended = not qemu_processes(lab, "web")
    return has_ended, f"its copies are {fleet.copies('web')}; listed: {fleet.running()}"


run(case)

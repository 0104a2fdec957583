"""A source's daemon dies in a move's pause. The move aborts, and libvirt lets the guest run on. The
store is then lost, and an empty one is accepted. run_dir is emptied. The source's next daemon takes the
domain up anew, and must not end it.
With `control`, the store is not lost."""

# Breaks: B4 C2

import sys

from common import ask, attempt
from harness import wait_for
from small import A, run
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir
from test_wrong_store import disputing, exchange_store
from virt import qemu_processes


def case(lab, fleet):
    start(lab, fleet, "web")
    with drain_held(lab, "web", "paused"):
        lab.command("strike", "kill", A)
    wait_for(lambda: not lab.vms()["web"]["destination"])
    attempt(lab, "drains", "cancel")
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    wait_for(lambda: states() == {A: "running"})
    empty_run_dir(lab, A)
    logged = len(fleet.log(A))
    if "control" in sys.argv:
        lab.command("undo", "kill")
    else:
        exchange_store(lab, "lost")  # it also starts the daemon
        wait_for(lambda: len(disputing(lab)) == 3)
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    wait_for(lambda: not qemu_processes(lab, "web") or "took up" in fleet.log(A)[logged:])
    print("\n".join(line[:200] for line in fleet.log(A).splitlines()[-6:]))
    has_ended = not qemu_processes(lab, "web")
    return has_ended, f"its copies are {fleet.copies('web')}; listed: {fleet.running()}"


run(case)

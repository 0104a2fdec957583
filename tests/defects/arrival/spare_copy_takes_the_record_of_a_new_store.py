"""A move commits while its source's daemon is dead. The store is lost, and an empty one is accepted.
The source follows it first, finds no record, and opens the spare copy's latch. Its daemon is then
restarted with an emptied run_dir, before the destination has reported the guest. The spare copy must
not keep the record from the real guest. With `control`, run_dir stays."""

# Open: with no record of its move, a source cannot tell its spare copy from the guest.
# Breaks: B4 C2

import sys

from common import ask, attempt
from harness import wait_for
from small import A, B, B2, run, soon
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir
from test_wrong_store import disputing, exchange_store


def case(lab, fleet):
    start(lab, fleet, "web")
    with drain_held(lab, "web", "resumed") as (_, _, destination):
        (mirror,) = {B, B2} - {destination}
        lab.command("strike", "kill", mirror)  # so the move cannot commit yet
    wait_for(lambda: "moved to" in fleet.log(A))
    lab.command("strike", "kill", A)
    lab.command("undo", "kill", mirror)
    wait_for(lambda: not lab.vms()["web"]["uncommitted_source"], 40)
    attempt(lab, "drains", "cancel")
    exchange_store(lab, "lost")  # it also starts the daemon
    wait_for(lambda: len(disputing(lab)) == 3)
    lab.command("strike", "pause", destination)
    lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    wait_for(lambda: "leaving it as it is" in fleet.log(A))
    lab.command("strike", "kill", A)
    if "control" not in sys.argv:
        empty_run_dir(lab, A)
    logged = len(fleet.log(A))
    lab.command("undo", "kill")
    states = lambda: {host: copy.state for host, copy in fleet.copies("web").items()}
    has_acted = lambda: "web" in lab.vms() or states().get(A) != "paused"
    wait_for(lambda: "leaving it as" in fleet.log(A)[logged:] or has_acted())
    soon(has_acted, 8)  # a source that does not take the copy up shows nothing
    lab.command("undo", "pause")
    is_right = soon(
        lambda: states().get(A) != "paused" and fleet.running() == {"web": destination}, 25
    )
    print("\n".join(line[:200] for line in fleet.log(A)[logged:].splitlines()[:12]))
    print(attempt(lab, "vm", "list")[1], attempt(lab, "status")[1])
    verdict = f"its copies are {states()}; listed on {lab.vms().get('web', {}).get('host')}"
    if not is_right and "recover" in sys.argv:  # as the source's log advises
        fleet.domain(A, "web").destroy()
        print("after destroy:", soon(lambda: fleet.running() == {"web": destination}, 20), states())
    return not is_right, verdict


run(case)

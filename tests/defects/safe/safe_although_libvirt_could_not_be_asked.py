"""Twice Gangway says "Safe to switch off" of a host that runs a domain, because its gangwayd is
down and nobody could ask its libvirt. 1. `drains watch`, after the drain has ended, takes no
answer for an empty host. 2. A new drain trusts what the power probe said earlier, although the
host has been switched on again and the probe now says so.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import ask, attempt
from harness import wait_for
from small import A, drain, run
from virt import Copy


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    assert drain(lab, "r01")[0] == 0
    watch = lambda: (lambda status, said: (status, said.strip().splitlines()[-1]))(
        *attempt(lab, "drains", "watch", ask(lab, "drains", "list")[0]["id"])
    )
    late = fleet.start(A, "late")
    print("control, with gangwayd running:", watch())
    late.destroy()
    fleet.wait_until_listed({"web": fleet.running()["web"]})
    lab.command("strike", "kill", A)  # as for an upgrade in the maintenance window
    late.create()
    time.sleep(5)
    first = watch()
    print("1.", fleet.copies("late"), first)
    late.setAutostart(True), late.destroy()
    lab.command("undo", "kill")

    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
    fleet.cut_power(A)
    assert drain(lab, "r01")[0] == 0  # rightly: the probe says that it is off
    lab.command("strike", "kill", A)
    lab.command("undo", "power-loss")  # libvirt autostarts "late"; gangwayd does not come up
    wait_for(lambda: fleet.copies("late") == {A: Copy("running", True, True)})
    time.sleep(10)
    second = drain(lab, "r01")
    print("2.", fleet.copies("late"), second)
    wrong = [
        name
        for name, (status, _) in (("drains watch", first), ("a new drain", second))
        if status == 0
    ]
    return wrong, f'these said "safe" while a domain ran there: {wrong}'


run(case, hosts=(2, 2))

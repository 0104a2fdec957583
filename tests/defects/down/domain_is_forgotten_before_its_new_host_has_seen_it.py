"""`virsh migrate` moves a domain, and its new host loses power before its daemon has seen it. The
domain is neither restarted nor listed. With `control`, the daemon has seen it first.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: H1 H4 C4

import sys

from harness import wait_for
from small import A, A2, MIGRATE, run, soon
from test_restart_gate import hosts_running


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    is_control = "control" in sys.argv
    if not is_control:
        lab.command("strike", "pause", A2)  # otherwise it takes up to half a second
    domain.migrateToURI3(fleet.uris[A2], {}, MIGRATE)
    if is_control:
        wait_for(lambda: fleet.running() == {"web": A2})
    else:
        soon(lambda: fleet.running().get("web") != A, 10)
    fleet.cut_power(A2)
    soon(lambda: hosts_running(fleet, "web"), 12)
    lab.command("undo")
    runs = soon(lambda: hosts_running(fleet, "web"), 20)
    return not runs, f"the domain is {fleet.copies('web')}, and listed: {'web' in lab.vms()}"


run(case, hosts=(2, 2))

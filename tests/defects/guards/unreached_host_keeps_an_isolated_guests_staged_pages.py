"""A staged guest is isolated while the rack that has its pages is stopped. That rack goes on while no
coordinator can reach it, and still keeps those pages under the fingerprints that all tenants share.

control: the control hosts stay up.
"""

# Open: a host that no coordinator has reached since the label still shares an isolated guest's staged pages.
# Breaks: E16 M6

import sys

from small import CONTROL, A, B, run, soon


def case(lab, fleet):
    fleet.start(A, "bank")
    fleet.wait_until_listed({"bank": A})
    lab.stage("r01")
    logs = list(lab.layout.host(B).data_dir.rglob("*.log"))
    blocks = lambda: sum(log.stat().st_blocks for log in logs)
    before = blocks()
    lab.command("strike", "pause", B)
    lab.gangway("vm", "label", "bank", "--tenant", "bank", "--isolated")
    for host in [] if "control" in sys.argv else CONTROL:
        lab.command("strike", "kill", host)
    lab.command("undo", "pause")
    soon(lambda: blocks() < before, 15)
    return blocks() >= before, f"{B} has erased {512 * (before - blocks())} bytes"


run(case, hosts=(1, 1))

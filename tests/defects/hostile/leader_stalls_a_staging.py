"""A host leads its rack, and starts none of its neighbour's orders. A staging must depose it, or
give up, as a drain does. With `control`, that host is only killed.
"""

# Slow: it waits 45 s for the leader to be deposed.

import sys

from common import attempt, lab_up
from harness import scenario, vms
from hostile import judge
from test_hostile_peers import HostileLeader


def main():
    with lab_up(scenario(vms(count=1), hosts=(2, 2)), "--loopback") as lab:
        neighbour = lab.vms()["web-0001"]["host"]
        (hostile,) = {"r01-h01", "r01-h02"} - {neighbour}
        if "control" in sys.argv:
            lab.command("strike", "kill", hostile)
        else:
            HostileLeader(lab, hostile, live=[hostile, neighbour])
        status, said = attempt(lab, "stage", neighbour, "--to", "r02", timeout=150)
        assert status in (None, 0, 3), said
    return status is None, f"within 150 s, the staging's status is {status}: {said[-200:]}"


judge(main)

"""A host leads its rack, keeps its neighbour's connection open, and tells the coordinator that this
neighbour is gone. The neighbour's guest must still be drained, and the bar must end with the drain.
With `idle` it lists that neighbour, and starts no move, which takes 45 s to judge.
"""

import contextlib
import sys

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from hostile import judge
from peer import Peer, Refusal
from test_hostile_peers import HostileLeader


def main():
    with lab_up(scenario(vms(count=1), hosts=(2, 2)), "--loopback") as lab:
        neighbour = lab.vms()["web-0001"]["host"]
        (hostile,) = {"r01-h01", "r01-h02"} - {neighbour}
        leader = HostileLeader(lab, hostile, live=[hostile, neighbour])
        if "idle" not in sys.argv:
            leader.live = [hostile]
        status, said = attempt(
            lab, "drain", neighbour, "--to", "r02", "--max-pause", "60s", timeout=100
        )
        if lab.vms()["web-0001"]["host"] == neighbour:
            return True, f"the guest has not moved; the drain's status is {status}: {said[-200:]}"

        def may_stand_again():
            with contextlib.suppress(Refusal):
                return Peer(lab, hostile, "control-1").call("ElectLeader", "Leader", action="TAKE")

        wait_for(may_stand_again)
        deposed = [each["subject"] for each in ask(lab, "events") if each["kind"] == "deposed"]
    return False, f"the guest has moved; deposed: {deposed}"


judge(main)

"""A host leads its rack, and is to take a replica from a neighbour that is being drained. It copies
nothing, and always says that the rack has just worked. The drain deposes it, but gives up too late.
With `control`, it claims no work.
"""

# Open: false reports of work count as progress until their leader is deposed.
# Breaks: E5, I2
# Slow: it waits for longer than a drain's 2 minutes.

import sys

from common import attempt, lab_up
from harness import scenario, vms
from hostile import judge, types
from test_hostile_peers import HostileLeader


class Boaster(HostileLeader):
    def _handle(self, peer, method, request):
        if method == "AskLastWork":
            return types["LastWork"](ms_ago=0)
        return super()._handle(peer, method, request)


def main():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 3)), "--loopback") as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        guest = lab.vms()["web-0001"]
        (mirror,) = set(guest["image_hosts"]) - {guest["host"]}
        (hostile,) = {"r02-h01", "r02-h02", "r02-h03"} - set(guest["image_hosts"])
        leader = HostileLeader if "control" in sys.argv else Boaster
        leader(lab, hostile, live=[hostile, *guest["image_hosts"]])
        status, said = attempt(lab, "drain", mirror, timeout=170)
        assert status in (None, 0, 3), said
    return status is None, f"within 170 s, the drain's status is {status}: {said[-200:]}"


judge(main)

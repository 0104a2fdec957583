"""A leader gives inbound grants to any host of any other rack, and counts them against the cap
until they are released. So a host of r03, which has no part in the drain, asks r02's leader for
one second's worth and keeps it. Nothing enters r02. With --control it asks for nothing.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms
from hostile import judge, types
from peer import Peer


def main():
    with lab_up(scenario(vms(count=2), hosts=(1, 2, 1)), "--loopback") as lab:
        [leader] = [rack["leader"] for rack in ask(lab, "rack", "list") if rack["name"] == "r02"]
        peer = Peer(lab, "r03-h01", leader)
        asks = 0 if "--control" in sys.argv else 500
        for _ in range(asks):
            peer.send(
                "AskGrant", types["AskGrant"](bytes=1 << 40, urgency="PAUSED").SerializeToString()
            )
        peer.answer_pings()
        time.sleep(3)
        began = time.monotonic()
        status, said = attempt(lab, "drain", "r01", "--to", "r02", "--max-pause", "60s", timeout=60)
        print(*said.strip().splitlines()[-3:], sep="\n")
        moved = sum(vm["rack"] == "r02" for vm in lab.vms().values())
        return (
            status != 0,
            f"after {asks} calls from r03-h01, the drain of r01 into r02 moved {moved} of 2 guests in {time.monotonic() - began:.0f} s",
        )


judge(main)

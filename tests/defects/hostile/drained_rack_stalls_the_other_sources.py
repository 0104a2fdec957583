"""A rack that a drain is emptying has no limit at that drain's destinations. So a host of r03 asks
r02's leader for one second's worth of grants and keeps it, and nothing more enters r02 from r01."""

# Open: expected to fail until this defect is fixed.

import time

from common import ask, lab_up
from harness import scenario, vms
from hostile import judge, types, within
from peer import Peer


def main():
    guests = vms(count=2, compress=1.0, zero=0, pools={})
    with lab_up(scenario(guests, hosts=(1, 2, 1)), "--loopback") as lab:
        [leader] = [rack["leader"] for rack in ask(lab, "rack", "list") if rack["name"] == "r02"]
        ask(lab, "drain", "r01", "r03", "--cap", "8Mbps", "--max-pause", "60s", "--detach")
        within(120, lambda: any(vm["destination"] for vm in lab.vms().values()))
        peer = Peer(lab, "r03-h01", leader)
        for _ in range(500):
            peer.send("AskGrant", types["AskGrant"](bytes=1 << 40).SerializeToString())
        peer.answer_pings()
        time.sleep(3)
        has_moved = within(90, lambda: all(vm["rack"] == "r02" for vm in lab.vms().values()))
        return not has_moved, f"the guests of r01 have {'' if has_moved else 'not '}moved"


judge(main)

"""A sender's large packets are lost in the core, and small ones pass, so its connections stay alive.
Its daemon freezes, and its rack's leader dies. The receiving rack loses the store, and so does not hear
that those moves are aborted. The path mends once the old grants have expired.

control: the daemon does not freeze.
"""

# Slow: it waits for TCP's sixth retransmission.

import sys
import time

from common import lab_up
from harness import scenario, vms
from steps import STILL, judge
from test_cap import lose, nft, status
from uplinks import peaks

CAP = 40e6


def case():
    guests = vms(count=15, memory="32MiB", **STILL)
    with lab_up(scenario(guests, hosts=(3, 2, 2), cap="40Mbps", host_memory="256MiB")) as lab:
        (leader,) = [each["leader"] for each in status(lab)["racks"] if each["name"] == "r01"]
        other, sender = sorted({"r01-h01", "r01-h02", "r01-h03"} - {leader})
        address = lab.hosts()[sender]["address"]
        core = lab.hosts()[sender]["netns"].removesuffix("r01") + "core"
        lab.start_drain(sender, "--to", "r02")
        lab.start_drain(other, "--to", "r03")
        time.sleep(4)

        lose(core, "forward", "storeless", "ip saddr 10.2.0.0/16 ip daddr 10.0.0.0/24")
        lose(core, "forward", "large", f"ip saddr {address} meta length > 300")
        lost = time.monotonic()
        time.sleep(0.3)  # it takes all the grants that it may hold
        if "control" not in sys.argv:
            lab.command("strike", "pause", sender)
        lab.command("strike", "kill", leader)
        begin = time.monotonic_ns()
        time.sleep(max(0, lost + 11 - time.monotonic()))  # TCP tries again after about 13 s
        nft(core, "delete table ip large")
        time.sleep(8)
        share = peaks(lab, begin)["r01", "out"] / CAP
        assert share > 0.4, "the other drain must fill the half that a new leader grants"
        return share > 1, f"the fullest second had {share:.2f} times the cap"


judge(case)

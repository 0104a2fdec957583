"""A drain runs into a full rack: 32 hosts, 640 guests. A majority of the control hosts is stopped
for 5 s, three times. The ledger's replies arrive when the store is back, just as the leader grants
a whole second of pages again. Both together must fit the cap.
Usage: [MBPS], by default 20.
"""

# Slow: it takes minutes to fill the rack.

import sys
import time

from common import ask, lab_up
from harness import scenario, vms
from steps import STILL, judge
from uplinks import peaks, show_peaks

MBPS = int(sys.argv[1]) if len(sys.argv) > 1 else 20


def case():
    size = MBPS * 80 // 8 // 8  # MiB: the drain takes 80 s
    document = scenario(
        vms("earlier", count=640, rack="r03", memory="16KiB", **STILL),
        vms("long", count=8, memory=f"{size}MiB", **STILL),
        hosts=(2, 32, 8),
        host_memory=f"{4 * size + 16}MiB",
        cap="400Mbps",
    )
    with lab_up(document) as lab:
        lab.gangway("drain", "r03", "--to", "r02", "--max-pause", "60s")
        time.sleep(3)
        lab.gangway(
            "drain", "r01", "--to", "r02", "--max-pause", "60s", "--cap", f"{MBPS}Mbps", "--detach"
        )
        time.sleep(3)
        worst = 0
        for fault in (False, True, True, True):
            begin = time.monotonic_ns()
            if fault:
                lab.command("strike", "pause", "store-quorum")
                time.sleep(5)
                lab.command("undo")
            time.sleep(12)
            found = peaks(lab, begin)
            assert ask(lab, "drains", "list")[-1]["state"] == "RUNNING"
            print("stalled:" if fault else "no fault:", show_peaks(found, MBPS * 1e6))
            worst = max(worst, max(found.values()) / MBPS / 1e6)
        return worst > 1, f"the fullest second had {worst:.2f} times the cap of {MBPS} Mbps"


judge(case)

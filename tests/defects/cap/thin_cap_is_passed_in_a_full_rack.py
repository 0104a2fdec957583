"""No fault. A drain with a thin cap runs into a full rack: 32 hosts, 640 guests. Each host that
has a log of the open drain asks the ledger for its guests' records. The cap must hold, and the
drain must end. Usage: [MBPS], by default 7, the lowest that such a rack accepts.
"""

# Slow: it takes six minutes.

import sys
import time

from common import attempt, lab_up
from harness import scenario, vms
from steps import STILL, judge
from uplinks import peaks, show_peaks

MBPS = int(sys.argv[1]) if len(sys.argv) > 1 else 7


def case():
    document = scenario(
        vms("earlier", count=640, rack="r03", memory="16KiB", **STILL),
        vms("later", count=96, memory=f"{32 * MBPS}KiB", **STILL),
        hosts=(2, 32, 8),
        cap="400Mbps",
    )
    with lab_up(document) as lab:
        lab.gangway("drain", "r03", "--to", "r02", "--max-pause", "60s")
        time.sleep(5)
        lab.gangway(
            "drain", "r01", "--to", "r02", "--max-pause", "60s", "--cap", f"{MBPS}Mbps", "--detach"
        )
        time.sleep(2)
        begin = time.monotonic_ns()
        status, text = attempt(lab, "drains", "watch", timeout=330)
        found = peaks(lab, begin)
        print("status", status, *text.splitlines()[1::10], *text.splitlines()[-3:], sep="\n  ")
        print("fullest second, over the cap:", show_peaks(found, MBPS * 1e6))
        worst = max(found.values()) / MBPS / 1e6
        return (
            worst > 1 or status != 0,
            f"with no fault, the fullest second had {worst:.2f} times the cap of {MBPS} Mbps, "
            f"and the watch of the drain ended with status {status}",
        )


judge(case)

"""No fault, and no drain. A full rack has a cap of its own, which is to "limit all migration on a
rack's uplink". An idle leader confirms its term only every 10 s, and a confirmation lasts 1.2
s. In between it counts as stalled, and lets every call to the ledger go at once. A prune makes
all 32 hosts ask for their records.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from harness import scenario, vms
from steps import STILL, judge, last_line, peaks

CAP = 4e6


def case():
    with lab_up(
        scenario(vms(count=640, memory="16KiB", **STILL), hosts=(8, 32), cap="400Mbps")
    ) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        lab.gangway("rack", "set-cap", "r02", "4Mbps")
        time.sleep(10)
        worst = 0
        for _ in range(3):
            one_on_each_host = {
                vm["host"]: name for name, vm in lab.vms().items() if vm["image_hosts"]
            }
            begin = time.monotonic_ns()
            said = last_line(lab, "image", "prune", *one_on_each_host.values())
            time.sleep(7)
            over = peaks(lab, begin)["r02", "in"] / CAP
            print(said, f"fullest second into r02: {over:.2f} times its cap")
            worst = max(worst, over)
        return worst > 1, f"with no fault, r02 took {worst:.2f} times its own cap in one second"


judge(case)

"""A drain of r02 has to move an off-rack replica away. It is copied from r01 to r03. No move
enters or leaves those racks, so they are never told of the drain's cap, and the copy runs at
default_cap. With `control`, r01 has the drain's cap as its own.
"""

import sys
import time

from common import attempt, lab_up
from harness import scenario, vms
from steps import STILL, judge
from uplinks import peaks, show_peaks

CAP = 20e6


def case():
    document = scenario(
        vms(count=1, rack="r04", memory="24MiB", **STILL), hosts=(2, 2, 2, 1), cap="400Mbps"
    )
    with lab_up(document) as lab:
        lab.gangway("drain", "r04", "--to", "r01", "--max-pause", "60s")
        (guest,) = lab.vms().values()
        (neighbour,) = set(guest["image_hosts"]) - {guest["host"]}
        lab.gangway("drain", neighbour)  # its replica has to leave r01, and goes to r02
        print(lab.gangway("vm", "list").stdout)
        if "control" in sys.argv:
            lab.gangway("rack", "set-cap", "r01", "20Mbps")
        time.sleep(3)
        begin = time.monotonic_ns()
        status, text = attempt(lab, "drain", "r02", "--cap", "20Mbps", timeout=200)
        found = peaks(lab, begin)
        print(text, lab.gangway("vm", "list").stdout, sep="\n")
        assert status == 0
        print("fullest second, over the cap:", show_peaks(found, CAP))
        worst = max(found.values()) / CAP
        return worst > 1, f"with no fault, a drain put {worst:.2f} times its cap on an uplink"


judge(case)

"""No fault. Guests are drained into a rack of 32 hosts, at the lowest cap that such a rack accepts. In some
second they must get half of that cap. With `control` the rack has 2 hosts.
"""

# Open: five sixths of that cap are reserved for hosts' calls to the ledger, used or not.

import sys
import time

from common import lab_up
from harness import scenario, vms
from steps import STILL, judge, peaks

CAP = 4e6


def case():
    guests = vms(count=4, memory="4MiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 2 if "control" in sys.argv else 32))) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s", "--cap", "4Mbps", "--detach")
        time.sleep(10)  # the beginnings of the moves are left out
        begin = time.monotonic_ns()
        time.sleep(15)
        share = max(peaks(lab, begin).values()) / CAP
        return share < 0.5, f"the fullest second had {share:.2f} of the cap"


judge(case)

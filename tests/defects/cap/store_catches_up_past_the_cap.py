"""A control host stands in rack r01, which has the lowest cap that is accepted. It is cut off during
a drain of other racks. When it is back, its member of the store gets all that it has missed as fast
as the links allow.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from steps import STILL, coordinator, edit_config, fullest_second_into, judge

BITS = 9e6


def case():
    guests = vms(count=400, rack="r03", memory="16KiB", **STILL)
    with lab_up(scenario(guests, hosts=(1, 4, 4), cap="400Mbps")) as lab:
        hosts = lab.hosts()
        name = min({each for each in hosts if not hosts[each]["rack"]} - {coordinator(lab)})
        edit_config(lab, name, lambda config: config.update(rack="r01"))
        lab.command("strike", "kill", name)
        lab.command("undo")
        wait_for(lambda: attempt(lab, "rack", "set-cap", "r01", "8Mbps")[0] == 2)
        lab.gangway("rack", "set-cap", "r01", "400Mbps")
        lab.command("strike", "partition", name)
        ask(lab, "drain", "r03", "--to", "r02", "--max-pause", "60s")
        lab.gangway("rack", "set-cap", "r01", "9Mbps")
        pids = subprocess.check_output(["ip", "netns", "pids", hosts[name]["netns"]])
        over = fullest_second_into(
            int(pids.split()[0]), lambda: (lab.command("undo"), time.sleep(15))
        )
        return over > BITS, f"{name} took {over / BITS:.2f} times its rack's cap in one second"


judge(case)

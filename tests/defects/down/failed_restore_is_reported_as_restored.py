"""Both replicas of an image are lost with their guest. The guest never runs again, but its last
event says `restored`, and so does the drain.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import lab_up
from harness import scenario, vms, wait_for


def main():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        starts = len(lab.log("web-0001"))
        lab.command("strike", "wipe", "r02")
        lab.command("undo")
        wait_for(lambda: lab.vms()["web-0001"]["state"] == "failed", 90)
        time.sleep(30)  # for any further tries, and their events
        vm = lab.vms()["web-0001"]
        assert vm["state"] == "failed" and len(lab.log("web-0001")) == starts
        print("vm list:", vm["state"], "-", vm["last_error"])
        events = [line for line in lab.gangway("events").stdout.splitlines() if "web-0001" in line]
        print(*events, sep="\n")
        if "restored" not in events[-1].split()[:5]:
            print("OK: the last event does not claim a restore")
            return 0
        print("DEFECT: the guest has never run again, and its last event says that it was restored")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)

"""The cause of the simulator's --stalls seeds 1039211, 1089053 and 1089329, on a running cluster.

The only possible mirror's disk stops syncing, just before the handover. Nothing can happen from
then on. After 60 s the destination gives up that sync and reads its own replica. That counts as
progress, and the 2 minutes begin again.
"""

import sys
import time

from common import ask, lab_up
from harness import scenario, vms, wait_for


def main():
    from gangway_lab.breakpoints import Breakpoints

    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set("web-0001", "paused", None)
        ask(lab, "drain", "r01", "--max-pause", "60s", "--detach")
        wait_for(lambda: breakpoints.caught_on("web-0001", "paused"))
        [mirror] = {"r02-h01", "r02-h02"} - {lab.vms()["web-0001"]["destination"]}
        lab.layout.host(mirror).slow_disk.write_text("600000")  # each sync takes 10 minutes
        breakpoints.release("web-0001", "paused", None)
        wait_for(lambda: lab.vms()["web-0001"]["uncommitted_source"])
        began = time.monotonic()
        drain = lambda: ask(lab, "drains", "list")[-1]
        while not drain()["stalled_on"] and time.monotonic() < began + 240:
            time.sleep(1)
        took = time.monotonic() - began
        print(
            f"{took:.0f} s after the handover:",
            {key: drain()[key] for key in ("state", "stalled_on")},
        )
        if took < 135:
            print("OK: it gave up after 2 minutes")
            return 0
        print("DEFECT: the drain stayed open for far longer than 2 minutes after its last progress")
        return 1


try:
    status = main()
except Exception as error:
    print("could not set the case up:", repr(error)[-1500:])
    status = 2
sys.exit(status)

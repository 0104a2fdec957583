"""During a drain both racks lose power, and so do two control hosts. The control hosts return
after 20 s. The coordinator has meanwhile learned from the probe that the sources are off, so it
only looks for room for their guests, and never aborts their open moves. The drain can then
neither give up nor be cancelled. With `control` the control hosts keep their power.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from steps import STILL, coordinator, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="16MiB", **STILL), hosts=(2, 2), cap="8Mbps")) as lab:
        others = {"control-1", "control-2", "control-3"} - {coordinator(lab)}
        lab.gangway("drain", "r01", "--max-pause", "60s", "--detach")
        wait_for(lambda: all(vm["destination"] for vm in lab.vms().values()), 30)
        lab.command("strike", "pause", "r01"), lab.command(
            "strike", "pause", "r02"
        )  # so that all stop together
        for target in [] if "control" in sys.argv else others:
            lab.command("strike", "power-loss", target)
        lab.command("strike", "power-loss", "r01"), lab.command("strike", "power-loss", "r02")
        time.sleep(20)
        for target in others:
            lab.command("undo", "power-loss", target)
        wait_for(lambda: attempt(lab, "vm", "list")[0] == 0, 90)
        status, line = last_line(
            lab, "drains", "cancel", timeout=130
        )  # drains.md: ending takes up to 90 s
        drain = ask(lab, "drains", "list")[-1]
        print("drains cancel:", "no answer in 130 s" if status is None else (status, line))
        print(
            lab.gangway("vm", "list").stdout,
            "uncordon: ",
            last_line(lab, "uncordon", "r01"),
            sep="",
        )
        return (
            drain["state"] != "FINISHED",
            f"the cancelled drain is {drain['state']}; it waits for: {drain['waiting_for'] or 'nothing'}",
        )


judge(case)

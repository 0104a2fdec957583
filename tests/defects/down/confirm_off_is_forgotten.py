"""With no power probe, `host confirm-off` succeeds while no host has room. The coordinator's
daemon then restarts, and room is made. The guest is never started again. With `control` the
coordinator does not restart, and the guest is started at once.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import ask, lab_up
from harness import scenario, vms, wait_for
from steps import coordinator, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="8MiB"), hosts=(2,), host_memory="8MiB")) as lab:
        lab.layout.power_probe.write_text("#!/bin/sh\nexit 1\n")  # it cannot tell
        where = {vm["host"]: name for name, vm in lab.vms().items()}
        lost, other = where["r01-h02"], where["r01-h01"]
        lab.command("strike", "power-loss", "r01-h02")
        wait_for(lambda: sum(host["live"] for host in ask(lab, "host", "list")) == 1, 30)
        print("confirm-off:", last_line(lab, "host", "confirm-off", "r01-h02"))
        if "control" not in sys.argv:
            lab.command("strike", "kill", coordinator(lab))
            lab.command("undo", "kill")
            time.sleep(8)
        print("making room:", last_line(lab, "vm", "delete", other))
        is_back = lambda: (vm := lab.vms()[lost])["host"] == "r01-h01" and vm["state"] == "running"
        for _ in range(45):
            if is_back():
                break
            time.sleep(1)
        print(lab.gangway("vm", "list").stdout)
        return (
            not is_back(),
            f"45 s after room was made, {lost} is {'running again' if is_back() else 'still not started'}",
        )


judge(case)

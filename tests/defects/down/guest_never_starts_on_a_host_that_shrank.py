"""All hosts lose power. One with two guests comes back first, with half of its memory, as after a
failed module. Both guests are given back to it unchecked. One stays `booting` for ever,
although two empty hosts return. With `control` it keeps its memory.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import lab_up
from harness import scenario, vms
from steps import edit_config, judge


def case():
    with lab_up(scenario(vms(count=2, memory="8MiB"), hosts=(1, 2), host_memory="16MiB")) as lab:
        lab.command("strike", "power-loss", "r02")
        lab.command("strike", "power-loss", "r01-h01")
        if "control" not in sys.argv:
            edit_config(lab, "r01-h01", lambda config: config.update(memory="8MiB"))
        time.sleep(8)
        lab.command("undo", "power-loss", "r01-h01")
        time.sleep(10)
        lab.command("undo")
        is_done = lambda: all(
            vm["state"] == "running" and vm["epoch"] > 1 for vm in lab.vms().values()
        )
        for _ in range(60):
            if is_done():
                break
            time.sleep(1)
        print(
            lab.gangway("vm", "list").stdout,
            lab.gangway("host", "list").stdout,
            lab.gangway("events", "--limit", "2").stdout,
            sep="\n",
        )
        print(lab.layout.host("r01-h01").log.read_text().splitlines()[-1])
        return (
            not is_done(),
            "both guests run again"
            if is_done()
            else "a guest is still down 60 s after two empty hosts came back",
        )


judge(case)

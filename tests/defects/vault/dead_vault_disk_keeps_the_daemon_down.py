"""The disk of a host's data_dir dies, and its daemon is restarted. Its guest needs nothing on that
disk.

With the argument `control`, the daemon is not restarted.
"""

import sys
from pathlib import Path

from common import lab_up
from harness import scenario, vms, wait_for
from storage_lab import fail_disk, main, pid_with, start_drain, tail, within

HOST = "r01-h01"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        data_dir = Path(lab.hosts()[HOST]["data_dir"])
        wait_for((data_dir / "store-mark").exists)
        fail_disk(data_dir)
        if "control" not in sys.argv:
            lab.command("strike", "kill", HOST)
            lab.command("undo")
        draining = start_drain(lab, "r01")
        if within(120, lambda: draining.poll() == 0):
            return False, "the host was drained"
        tail(lab.hosts()[HOST]["log"], 1)
        print(
            "its daemon runs:",
            pid_with(lab, "gangwayd", str(lab.layout.host(HOST).config)) is not None,
        )
        return (
            True,
            "the daemon exits at its start, so the host with the broken disk cannot be drained",
        )


main(case)

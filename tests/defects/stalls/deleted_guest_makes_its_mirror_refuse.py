"""A large guest has arrived, and is deleted while its drain is still open. The mirror's disk has
room for the next guest twice over, so that guest must be moved. It comes late because its host's
daemon was down. With `control`, the large guest is not deleted.
"""

import os
import shutil
import sys

from common import lab_up
from harness import scenario, vms, wait_for
from steps import STILL, judge

MIB = 1 << 20
EMPTY = STILL | {"zero": 1.0}


def case():
    document = scenario(
        vms("large", count=1, memory="192MiB", **STILL),
        vms("late", count=1, memory="48MiB", **STILL),
        vms("pad", count=1, rack="r02", memory="16KiB", **EMPTY),
        vms("resident", count=1, rack="r02", memory="256MiB", **EMPTY),  # so r02-h02 only mirrors
        hosts=(2, 2),
        host_memory="256MiB",
        cap="800Mbps",
    )
    with lab_up(document) as lab:
        disk = lab.layout.host("r02-h02").data_dir
        with open(disk / "other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 340 * MIB)
        lab.command("strike", "kill", "r01-h02")
        drain = lab.start_drain("r01")
        wait_for(lambda: len(lab.vms()["large-0001"]["image_hosts"]) == 2)
        if "control" not in sys.argv:
            lab.gangway("vm", "delete", "large-0001")
            wait_for(lambda: "large-0001" not in lab.vms())
        lab.gangway("rack", "set-cap", "r02", "700Mbps")  # so its hosts ask the ledger again
        lab.command("undo", "kill")
        log = lab.layout.host("r02-h01").log
        is_refused = lambda: "its share" in log.read_text()
        wait_for(lambda: drain.poll() is not None or is_refused(), 100)
        free = shutil.disk_usage(disk).free // MIB
        return drain.poll() != 0, f"status {drain.poll()}; refused: {is_refused()}; {free} MiB free"


judge(case)

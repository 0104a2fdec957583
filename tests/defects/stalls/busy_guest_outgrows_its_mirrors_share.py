"""No fault. A guest writes about as fast as the cap, so its move sends four times its memory. The
mirror's disk has room for six times. The mirror must not refuse it. With `control`, for twenty.
"""

import os
import shutil
import sys

from common import lab_up
from harness import scenario, vms, wait_for
from steps import STILL, judge

MIB = 1 << 20
EMPTY = STILL | {"zero": 1.0}
BUSY = STILL | {"dirty": "40MB/s", "hot": 0.9, "writes": {"fresh": 1.0}}


def case():
    document = scenario(
        vms("busy", count=1, memory="96MiB", **BUSY),
        vms("pad", count=1, rack="r02", memory="16KiB", **EMPTY),
        vms("resident", count=1, rack="r02", memory="128MiB", **EMPTY),  # so r02-h02 only mirrors
        hosts=(1, 2),
        host_memory="128MiB",
        cap="320Mbps",
    )
    with lab_up(document) as lab:
        disk = lab.layout.host("r02-h02").data_dir
        room = (2000 if "control" in sys.argv else 600) * MIB
        with open(disk / "other-files", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - room)
        drain = lab.start_drain("r01", max_pause="300ms")
        log = lab.layout.host("r02-h01").log
        is_refused = lambda: "its share" in log.read_text()
        free = lambda: shutil.disk_usage(disk).free // MIB
        # On a slow machine the guest may write more, and really fill that disk.
        wait_for(lambda: drain.poll() is not None or is_refused() or free() < 100, 280)
        status = drain.poll()
        return is_refused() or bool(status), f"status {status}; {free()} MiB free"


judge(case)

"""`gangway drains pause` throws away pages that have crossed the core. They cross again after
`resume`.

No fault is struck. Half of each guest is code that differs between guests only in its
addresses, as a relocated kernel does. With the argument `control`, the drain is never paused.
"""

# Open: expected to fail until this defect is fixed.

import json
import os
import random
import struct
import sys
import tempfile
import time
from pathlib import Path

from common import PAGE, ask, attempt, attempt_audit, lab_up
from harness import scenario, wait_for

GUESTS, PAGES, PAUSES = 8, 4096, 0 if "control" in sys.argv else 12


def code(number, address):
    page = bytearray(random.Random(number).randbytes(PAGE))
    page[0::64], page[1::64] = b"\x48" * 64, b"\x8b" * 64
    for at in range(4, PAGE, 512):
        page[at : at + 4] = struct.pack("<I", address)
    return page


def main(images):
    for n in range(1, GUESTS + 1):
        own = random.Random(f"guest {n}")
        pages = (code(i, n) if i % 2 else own.randbytes(PAGE) for i in range(PAGES))
        (images / f"{n}.raw").write_bytes(b"".join(pages))
    family = {
        "name": "web",
        "rack": "r01",
        "count": GUESTS,
        "memory": "16MiB",
        "image": str(images / "{n}.raw"),
    }
    with lab_up(scenario(family, hosts=(1, 4), host_memory="128MiB", cap="40Mbps")) as lab:
        drain = lab.start_drain("r01", max_pause="5s")
        name = wait_for(lambda: ask(lab, "drains", "list"))[-1]["id"]
        for _ in range(PAUSES):
            time.sleep(1.2)
            if attempt(lab, "drains", "pause", name)[0] != 0:
                break
            time.sleep(0.6)
            attempt(lab, "drains", "resume", name)
        assert drain.wait(150) == 0
        report = json.loads((lab.layout.drain_reports / "0.json").read_text())
        pages, audit = report["drain"]["pages"], attempt_audit(lab)["audit"]
        kernel = json.loads(lab.layout.report.read_text())["accounting"]
    print(
        "reasons for aborts:",
        {move["reason"] for move in report["moves"] if move["outcome"] == "ABORTED"},
    )
    print(f"the guests have {GUESTS * PAGES} distinct pages; the sources sent {pages['crossed']}")
    print(
        f"resent {report['drain']['resent']}, lost_in_flight {pages['lost_in_flight']}, lacked_bases {pages['lacked_bases']}"
    )
    print("by the kernel's counters:", kernel, audit)
    twice = sum(
        map(int, (report["drain"]["resent"], pages["lost_in_flight"], pages["lacked_bases"]))
    )
    print(
        f"DEFECT: {twice} pages were sent twice with no fault"
        if twice
        else "OK: no page was sent twice"
    )
    return int(twice > 0)


try:
    with tempfile.TemporaryDirectory(
        dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    ) as folder:
        status = main(Path(folder))
except Exception as error:
    print(f"could not set the case up: {error!r}")
    status = 2
sys.exit(status)

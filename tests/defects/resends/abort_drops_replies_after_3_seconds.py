"""An aborted move closes its connection after 3 s, with replies half sent. Those pages are sent
again.

An operator lowers the cap, pauses the drain, and later resumes it. No fault is struck, and no
base is used.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms, wait_for


def main():
    family = vms(count=2, memory="128MiB", zero=0, pools={}, compress=1.0, dirty="0MB/s")
    with lab_up(scenario(family, hosts=(1, 2), host_memory="256MiB", cap="400Mbps")) as lab:
        drain = lab.start_drain("r01", "--compress", "off")
        name = wait_for(lambda: ask(lab, "drains", "list"))[-1]["id"]
        wait_for(
            lambda: sum(f.stat().st_size for f in lab.layout.root.glob("hosts/r02*/arrivals"))
            > 200_000
        )
        lab.gangway("drains", "set-cap", name, "4Mbps")
        time.sleep(1.5)
        lab.gangway("drains", "pause", name)
        time.sleep(20)
        lab.gangway("drains", "set-cap", name, "400Mbps")
        lab.gangway("drains", "resume", name)
        assert drain.wait(150) == 0
        report = json.loads((lab.layout.drain_reports / "0.json").read_text())
        for line in Path(lab.hosts()["r01-h01"]["log"]).read_text().splitlines():
            if "aborted" in line:
                print(line)
    aborted = [move for move in report["moves"] if move["outcome"] == "ABORTED"]
    assert aborted
    for move in aborted:
        print(time.strftime("%T", time.gmtime(int(move["decided_unix_ms"]) / 1000)), move["reason"])
    pages = report["drain"]["pages"]
    print(
        f"the guests have 65536 pages; crossed {pages['crossed']}, lost_in_flight {pages['lost_in_flight']}"
    )
    lost = int(pages["lost_in_flight"])
    print(
        f"DEFECT: {lost} pages are reported lost in flight with no fault"
        if lost
        else "OK: no page was lost"
    )
    return int(lost > 0)


try:
    status = main()
except Exception as error:
    print(f"could not set the case up: {error!r}")
    status = 2
sys.exit(status)

"""r01 has been drained, and the record of its cordon is then damaged. The coordinator takes r01
for uncordoned, and a drain of r02 sends its guests there. The ledger cannot decide their
handovers. With `control` the record is sound.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys
import time

from common import attempt, lab_up
from harness import scenario, vms
from steps import damage_record, judge, last_line


def case():
    with lab_up(
        scenario(vms(count=2, rack="r02", memory="1MiB"), hosts=(2, 2)), "--loopback"
    ) as lab:
        lab.gangway("drain", "r01")
        if "control" not in sys.argv:
            damage_record(lab, "/gangway/places/r01")
        print("drain r02:", last_line(lab, "drain", "r02", "--max-pause", "2s", timeout=60))
        sent = [
            name
            for name, vm in lab.vms().items()
            if vm["destination"].startswith("r01") or vm["rack"] == "r01"
        ]
        sent += [
            move["guest"]
            for move in json.loads(attempt(lab, "drains", "report", "--json")[1])["moves"]
        ]
        last = {name: lab.log(name)[-1] for name in lab.vms()}
        paused = {
            name: round((time.monotonic_ns() - line["monotonic_ns"]) / 1e9)
            for name, line in last.items()
            if line["event"] == "pause"
        }
        print(lab.layout.host("r01-h01").log.read_text().splitlines()[-1])
        return (
            bool(sent or paused),
            f"moves into the cordoned rack: {len(sent)}; guests that are paused, and for how many seconds: {paused}",
        )


judge(case)

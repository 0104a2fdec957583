"""One administrator drains the rack r01. Another drains the host r01-h01, to replace a part, and
is told that it is safe. The first uncordons the rack. operations.md: "uncordoning a rack does
not free a host that you drained by its own name". It does. With `control` the second command
comes after the first drain has ended, and the host stays cordoned.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import ask, attempt, lab_up
from harness import scenario, vms
from steps import STILL, judge, last_line


def case():
    with lab_up(scenario(vms(count=4, memory="4MiB", **STILL), hosts=(2, 2), cap="20Mbps")) as lab:
        first = ["drain", "r01", "--max-pause", "60s"]
        print("A:", last_line(lab, *first, *([] if "control" in sys.argv else ["--detach"])))
        status, line = last_line(lab, "drain", "r01-h01", "--max-pause", "60s")
        print("B: drain r01-h01:", status, line)
        assert status == 0
        print("A: uncordon r01:", attempt(lab, "uncordon", "r01"))
        cordoned = {host["name"]: host["cordoned"] for host in ask(lab, "host", "list")}["r01-h01"]
        print(
            "A: drain r02:", last_line(lab, "drain", "r02", "--max-pause", "60s", "--cap", "80Mbps")
        )
        there = [name for name, vm in lab.vms().items() if vm["host"] == "r01-h01"]
        return (
            not cordoned,
            f"nobody uncordoned r01-h01; its cordon is {cordoned}, and it has the guests {there}",
        )


judge(case)

"""A guest on a host that is cut off is deleted, so it stays `deleting`. Its neighbour has a
replica, and is drained. The dry run sees no obstacle. But nobody moves or drops that replica,
so the drain waits 2 minutes for a copy that was never ordered, and gives up. With `control` the
guest is not deleted, and the drain is safe in seconds.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from steps import all_live, judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(1, 4))) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        (guest,) = lab.vms().values()
        (neighbour,) = set(guest["image_hosts"]) - {guest["host"]}
        lab.command("strike", "partition", guest["host"])
        all_live(lab, 4)
        wait_for(lambda: guest["host"] not in lab.vms()["web-0001"]["image_hosts"], 60)
        if "control" not in sys.argv:
            attempt(lab, "vm", "delete", "web-0001", timeout=3)
        print(lab.gangway("vm", "list").stdout)
        dry, line = last_line(lab, "drain", neighbour, "--dry-run")
        status, text = attempt(lab, "drain", neighbour, timeout=200)
        print(*text.splitlines()[-2:], sep="\n")
        return (
            dry == 0 and status != 0,
            f"the dry run exits with {dry}, and the drain with {status}",
        )


judge(case)

"""operations.md: "With --deadline, the dry run says which cap would meet the deadline". If a
rack's own cap is the limit, it names a cap that the drain has already, and says nothing of the
rack's.
"""

# Open: expected to fail until this defect is fixed.

import json
import time

from common import attempt, lab_up
from harness import scenario, vms
from steps import STILL, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="16MiB", **STILL), hosts=(1, 2))) as lab:
        lab.gangway("rack", "set-cap", "r01", "4Mbps")
        time.sleep(3)
        plan = lambda *more: json.loads(
            attempt(
                lab,
                "drain",
                "r01",
                "--dry-run",
                "--deadline",
                "20s",
                "--max-pause",
                "60s",
                "--json",
                *more,
            )[1]
        )
        advice = plan()["cap_for_deadline"]
        print(last_line(lab, "drain", "r01", "--deadline", "20s", "--max-pause", "60s"))
        meets = advice == 0 or plan("--cap", f"{2 * advice}bps")["meets_deadline"]
        return (
            not meets,
            f"it advises {advice / 1e6:.0f} Mbps, and twice that {'meets' if meets else 'misses'} the deadline",
        )


judge(case)

"""guarantees.md: "Clocks may show different times". Guests are moved while the control hosts'
clocks are 3 hours behind, and those are then put right. `image prune --older-than 2h` deletes
images that are seconds old. With `control` the clocks are right throughout.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from harness import scenario, vms
from ops import CONTROL, WITH_TRIGGER, clocks_set, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(1, 2))) as lab, clocks_set(
        lab
    ) as set_clock:
        for name in CONTROL:
            set_clock(name, -3 if WITH_TRIGGER else 0)
        time.sleep(3)
        assert last_line(lab, "drain", "r01", "--max-pause", "60s")[0] == 0
        for name in CONTROL:
            set_clock(name, 0)
        time.sleep(3)
        print("prune:", last_line(lab, "image", "prune", "--older-than", "2h"))
        lost = [name for name, vm in lab.vms().items() if not vm["image_hosts"]]
        return bool(lost), f"{len(lost)} images that were seconds old were deleted"


judge(case)

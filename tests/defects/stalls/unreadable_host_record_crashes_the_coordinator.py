"""store.md: with an unreadable record, "nothing that depends on it is changed". A host's record is
damaged. `vm export-image` of a guest with a replica there makes the coordinator follow a null
pointer.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from harness import scenario, vms
from steps import damage_record, dead_control_hosts, judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(1, 2)), "--loopback") as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        damage_record(lab, "/gangway/hosts/r02-h01")
        assert not dead_control_hosts(lab)
        print(
            "export-image:", last_line(lab, "vm", "export-image", "web-0001", lab.folder / "image")
        )
        time.sleep(1)
        print(
            *[line for line in lab.layout.events.read_text().splitlines() if "control-" in line][
                -1:
            ]
        )
        dead = dead_control_hosts(lab)
        return bool(dead), f"control daemons that crashed: {dead}"


judge(case)

"""A host is called safe to switch off although the store has no majority without it.

control-1 is on the machine r01-h01, with an address of its own, and names its rack `rack01`.
drains.md says that this stands for `r01`, and that a member stands on the host with its boot id.
But `shares_a_kernel()` in control/state/control_host_place.cc compares the racks' names exactly, and so
takes the two for containers. So does the last clause of `is_control_host_in()`.

control: it names its rack `r01`.
"""

import sys

from common import attempt, lab_up
from catching_up import is_whole
from harness import scenario, vms, wait_for
from steps import STILL, all_live, edit_config, judge, last_line

RACK = "r01" if "control" in sys.argv else "rack01"


def case():
    with lab_up(scenario(vms(count=2, memory="16KiB", **STILL), hosts=(2, 2))) as lab:
        kernel = str(lab.layout.host("r01-h01").boot_id)
        edit_config(lab, "control-1", lambda config: config.update(rack=RACK, boot_id_file=kernel))
        lab.command("strike", "kill", "control-1")
        lab.command("undo")
        wait_for(lambda: is_whole(lab))
        lab.command("strike", "power-loss", "control-3")
        # The coordinator has the new settings, and knows that the rack is needed.
        needed = "no majority without control-1"
        wait_for(lambda: needed in attempt(lab, "drain", "r01", "--dry-run")[1])
        all_live(lab, 4)
        status, said = last_line(lab, "drain", "r01-h01", "--to", "r02", "--max-pause", "60s")
        assert status == 0 or needed in said, said
        return status == 0, f"with control-3 off, the drain exited with {status}: {said}"


judge(case)

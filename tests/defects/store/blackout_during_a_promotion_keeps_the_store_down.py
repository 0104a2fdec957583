"""All control hosts lose power while a learner asks for its vote. No disk is damaged.

It has noted that it may have a vote, and has synced a write which the two others are still syncing.
With the argument `control`, it has not asked yet.
"""

# Breaks: none

import os
import sys
import time
from pathlib import Path

from common import lab_up
from harness import scenario, vms, wait_for
from storage_lab import CONTROL, held_as_a_learner, main, store_answers, store_leader, tail, within


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        leader = wait_for(lambda: store_leader(lab))
        rejoining = [name for name in CONTROL if name != leader][-1]
        voters = [name for name in CONTROL if name != rejoining]
        with held_as_a_learner(lab, rejoining):
            if "control" not in sys.argv:  # as its supervisor does just before it asks
                folder = Path(lab.hosts()[rejoining]["data_dir"], "store", "etcd")
                (folder / "learner").unlink()
                os.fsync(descriptor := os.open(folder, os.O_RDONLY))
                os.close(descriptor)
            for name in voters:
                lab.layout.host(name).slow_disk.write_text("20000")  # their next syncs are slow
            time.sleep(1.5)
            for name in [*voters, rejoining]:
                lab.command("strike", "power-loss", name)
        for name in voters:
            lab.layout.host(name).slow_disk.unlink()
        lab.command("undo")
        answers = within(90, lambda: store_answers(lab))
        tail(lab.layout.host("control-1").store_log, 6, "has a log up to")
        return not answers, f"all three are up with whole disks; the store answers: {bool(answers)}"


main(case)

"""All control hosts lose power while one of them is rejoining after a reboot. No disk is damaged.

The one that rejoins has synced a write which the two others are still syncing. With the
argument `control`, it has finished rejoining.
"""

import contextlib
import sys
import time

from common import lab_up
from harness import scenario, vms, wait_for
from storage_lab import CONTROL, held_as_a_learner, main, store_answers, store_leader, tail, within


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        leader = wait_for(lambda: store_leader(lab))
        rejoining = [name for name in CONTROL if name != leader][-1]
        voters = [name for name in CONTROL if name != rejoining]
        with contextlib.nullcontext() if "control" in sys.argv else held_as_a_learner(
            lab, rejoining
        ):
            for name in voters:
                lab.layout.host(name).slow_disk.write_text("20000")  # their next syncs are slow
            time.sleep(1.5)
            for name in [*voters, rejoining]:
                lab.command("strike", "power-loss", name)
        for name in voters:
            lab.layout.host(name).slow_disk.unlink()
        lab.command("undo")
        began = time.monotonic()
        if within(120, lambda: store_answers(lab)):
            tail(lab.layout.host("control-1").store_log, 3, "has a log up to")
            return False, f"the store answers after {time.monotonic() - began:.0f} s"
        print(f"{rejoining} was rejoining. The log of the supervisor that leads the recovery:")
        tail(lab.layout.host("control-1").store_log, 9, "has a log up to")
        return (
            True,
            "all three are up with whole disks, but the two voters are never started together",
        )


main(case)

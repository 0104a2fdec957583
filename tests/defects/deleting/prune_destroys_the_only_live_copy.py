"""A destination loses power before the commit. The drain waits for the guest's "image to be
saved", and the administrator runs `image prune`, as docs/operations.md offers for that message.
With the argument `control`, nobody prunes.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import attempt, lab_up
from gangway_lab.breakpoints import Breakpoints
from handover_lab import run, start_drain
from harness import scenario, vms, wait_for

GUEST = "web-0001"


def main():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        lab.layout.power_probe.write_text("#!/bin/sh\nexit 1\n")  # as in a cluster without a probe
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "resumed", None)
        start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "resumed"))
        lab.command("strike", "power-loss", "r02")
        breakpoints.release(GUEST, "resumed", None)
        wait_for(lambda: "is unreachable" in (lab.folder / "drain.out").read_text(), 60)
        print("the drain says:", (lab.folder / "drain.out").read_text().splitlines()[-1])
        if "control" not in sys.argv:
            print("image prune:", attempt(lab, "image", "prune", GUEST))
            time.sleep(5)
        before = len(lab.log(GUEST))
        lab.command("undo")
        wait_for(lambda: len(lab.log(GUEST)) > before, 90)
        print(
            "its log:", [(line["event"], line["host"], line["writes"]) for line in lab.log(GUEST)]
        )
        if lab.log(GUEST)[before]["event"] == "start":
            return (
                True,
                "prune also destroyed the source's paused copy, without a word, so the guest was rebooted",
            )
        return False, "the guest went on from its paused copy"


run(main)

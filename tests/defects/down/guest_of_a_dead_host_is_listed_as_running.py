"""A host is confirmed off while no other has room for its guest. Then the coordinator restarts,
and room is made.

With the argument `control`, the coordinator is not restarted.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import ask, attempt, lab_up
from handover_lab import run, within
from harness import scenario, vms, wait_for

GUEST, DEAD, OTHER = "lost-0001", "r01-h01", "other-0001"


def main():
    families = vms("lost", 1, memory="16MiB"), vms("other", 2, rack="r02", memory="16MiB")
    with lab_up(scenario(*families, hosts=(1, 2), host_memory="16MiB")) as lab:
        lab.layout.power_probe.write_text("#!/bin/sh\nexit 1\n")  # as in a cluster without a probe
        lab.command("strike", "power-loss", DEAD)
        wait_for(lambda: attempt(lab, "host", "confirm-off", DEAD)[0] == 0, 60)
        time.sleep(15)
        state, counts = lab.vms()[GUEST]["state"], ask(lab, "status")["guests"]
        print(f"20 s after confirm-off, vm list calls it {state}, and status counts {counts}")

        if "control" not in sys.argv:
            coordinator = ask(lab, "status")["coordinator"]
            lab.command("strike", "kill", coordinator)
            lab.command("undo", "kill")
            print("restarted the coordinator,", coordinator)
            time.sleep(10)
        wait_for(lambda: attempt(lab, "vm", "delete", OTHER)[0] == 0, 60)
        print("made room by deleting", OTHER)
        restarted = within(45, lambda: len(lab.log(GUEST)) > 1)
        vm = lab.vms()[GUEST]
        print(f"restarted within 45 s: {bool(restarted)}; vm list: {vm['state']} on {vm['host']}")
        wrong = ["a guest of a host that is known to be off is listed as running"] * (
            state == "running"
        )
        wrong += ["confirm-off was forgotten, so the guest was never restarted"] * (not restarted)
        return (
            bool(wrong),
            "; ".join(wrong) or "it was listed as down, and restarted once there was room",
        )


run(main)

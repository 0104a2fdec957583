"""For 30 s the destination cannot hear the control hosts, from just before its request for the
handover.

The source reaches the store and the destination throughout. No daemon is stopped. With the
argument `killed`, the destination's daemon is also dead for that time.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from common import lab_up
from handover_lab import handed_over_unheard, last_drain, libvirt_hosts, run, states
from harness import wait_for
from virt import Hosts, linux

GUEST, LIMIT, FAULT = "linux-0001", 5, 30


def main():
    with lab_up(libvirt_hosts(linux("memory"), hosts=(1, 3))) as lab:
        hosts = Hosts(lab)
        with handed_over_unheard(lab, GUEST, f"{LIMIT}s") as (drain, _, destination):
            if "killed" in sys.argv:
                lab.command("strike", "kill", destination)
            time.sleep(FAULT)
            vm = lab.vms()[GUEST]
            print(
                f"after {FAULT} s libvirt has {states(hosts, GUEST)}; vm list says {vm['state']} on {vm['host']}"
            )
            print("the drain's exit status by then:", drain.poll())
        lab.command("undo")
        wait_for(lambda: lab.log(GUEST)[-1]["event"] == "resume")
        drain.wait(200)
        lines = lab.log(GUEST)
        real = max(
            (b["monotonic_ns"] - a["monotonic_ns"]) / 1e9
            for a, b in zip(lines, lines[1:])
            if a["event"] == "pause"
        )
        told = (
            max(int(move.get("stats", {}).get("pause_us", 0)) for move in last_drain(lab)["moves"])
            / 1e6
        )
        print(
            "the drain ended with:",
            *(lab.folder / "drain.out").read_text().splitlines()[-6:],
            sep="\n  ",
        )
        print(
            f"the longest pause: {real:.1f} s inside QEMU, and {told:.1f} s in the report; the limit was {LIMIT} s"
        )
        if real > 2 * LIMIT and told < real / 2:
            return True, f"a pause of {real:.0f} s, which the report gives as {told:.1f} s"
        return False, "the pause was short, or was reported as it was"


run(main)

"""The uplink's grants stop just after a source has asked QEMU for the pause. The root is never
sent.

The daemon of the source rack's leader, which is neither end of the move, is stopped for 20 s.
So is a majority of the store, so that no other host can lead. With the argument `leader`, the
store stays up, and the rack elects another leader. With `control`, the same faults strike a
moment later, when the pause's deadline has been armed.

QEMU must need over 30 ms to come to its pause. A larger or busier domain does; this small one
is held up for 100 ms.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import sys
import time

from common import ask, lab_up
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from handover_lab import NotSetUp, libvirt_hosts, run, show_log, start_drain, within
from harness import wait_for
from virt import linux

GUEST, SOURCE, LEADER, LIMIT, FAULT = "linux-0001", "r01-h01", "r01-h02", 1.0, 20


def leader(lab):
    return next(rack.get("leader") for rack in ask(lab, "status")["racks"] if rack["name"] == "r01")


def pauses(lab):
    """Seconds from each stop of its processors to their next start, by the probe in QEMU."""
    lines = lab.log(GUEST) + [{"monotonic_ns": time.monotonic_ns()}]
    return [
        (b["monotonic_ns"] - a["monotonic_ns"]) / 1e9
        for a, b in zip(lines, lines[1:])
        if a["event"] == "pause"
    ]


def main():
    with lab_up(libvirt_hosts(linux("memory"), hosts=(2, 2), cap="800Mbps")) as lab:
        if lab.vms()[GUEST]["host"] != SOURCE:
            raise NotSetUp("the guest is on another host")
        if leader(lab) != LEADER:
            lab.command("strike", "kill", SOURCE)
            wait_for(lambda: leader(lab) == LEADER)
            lab.command("undo", "kill")
            time.sleep(5)
        [directory] = [path.parent for path in lab.layout.host(SOURCE).run_dir.glob("*/process")]
        daemon = lab.hosts()[LEADER]["pid"]
        qemu, breakpoints = lab.log(GUEST)[-1]["pid"], Breakpoints(lab.layout)
        if "control" in sys.argv:
            breakpoints.set(GUEST, "paused", None)
        os.nice(-15)
        start_drain(lab, "r01", max_pause=f"{LIMIT}s")
        deadline = time.monotonic() + 120
        # The source writes `hold` as it asks for the pause. At the earlier quiet stop there is no `stream` yet.
        while not ((directory / "stream").exists() and (directory / "hold").exists()):
            if time.monotonic() > deadline:
                raise NotSetUp("the move never came to its pause")
            time.sleep(0.0005)
        if "control" in sys.argv:
            wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
            time.sleep(
                0.3
            )  # for a round that was under way, and for the grant that was paid in advance
            os.kill(daemon, signal.SIGSTOP)
            breakpoints.release(GUEST, "paused", None)
        else:
            processes.send([qemu, daemon], signal.SIGSTOP)
            time.sleep(0.1)
            os.kill(qemu, signal.SIGCONT)
        if "leader" not in sys.argv:
            lab.command("strike", "pause", "store-quorum")
        time.sleep(FAULT)
        if "leader" not in sys.argv and list(lab.layout.memory.glob("r02-h0?/*/hold")):
            raise NotSetUp("the root had reached the destination before the faults struck")
        os.kill(daemon, signal.SIGCONT)
        lab.command("undo")
        within(60, lambda: lab.log(GUEST)[-1]["event"] != "pause")
        seen = pauses(lab)
        print(
            f"--max-pause {LIMIT}s; pauses seen inside QEMU, in seconds:",
            [round(each, 3) for each in seen],
        )
        time.sleep(2)
        show_log(lab, SOURCE, "guest=")
        if max(seen) > 2 * LIMIT:
            return True, f"the domain stood still for {max(seen):.1f} s under a limit of {LIMIT} s"
        return False, "every pause was ended in time"


run(main)

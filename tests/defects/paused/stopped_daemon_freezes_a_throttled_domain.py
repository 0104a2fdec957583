"""The source's daemon gets SIGSTOP during pre-copy, while it throttles a domain. No pause has
begun.

With the argument `control`, the daemon is killed instead.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import sys
import time
from pathlib import Path

from common import lab_up
from gangway_lab import processes
from handover_lab import NotSetUp, libvirt_hosts, run, start_drain, states, within
from virt import Hosts, linux

GUEST, SOURCE, FAULT = "linux-0001", "r01-h01", 20


def main():
    writer = linux("scripted", uses="48MiB") | {
        "dirty": "40MB/s",
        "hot": 0.5,
        "compress": 1.0,
        "writes": {"fresh": 1.0},
    }
    with lab_up(libvirt_hosts(writer, cap="80Mbps")) as lab:
        qemu, daemon = lab.log(GUEST)[-1]["pid"], lab.hosts()[SOURCE]["pid"]
        [cpu] = [
            task
            for task in Path(f"/proc/{qemu}/task").iterdir()
            if "CPU" in (task / "comm").read_text()
        ]
        is_held = lambda: (cpu / "stat").read_text().rpartition(")")[2].split()[0] == "t"
        share = (
            lambda samples: sum(time.sleep(0.0037) or is_held() for _ in range(samples)) / samples
        )
        start_drain(lab, "r01", max_pause="300ms")
        if not within(150, lambda: share(30) > 0.4, 0):
            raise NotSetUp("the domain was never throttled")
        if "control" in sys.argv:
            lab.command("strike", "kill", SOURCE)
        else:
            for _ in range(20):  # it holds the processor only for a share of each 10 ms
                os.kill(daemon, signal.SIGSTOP)
                if share(20) == 1:
                    break
                os.kill(daemon, signal.SIGCONT)
                time.sleep(0.02)
        time.sleep(3)  # a throttle is to expire after 2 s
        held = share(int(FAULT / 0.004))
        state = states(Hosts(lab), GUEST)[SOURCE]
        processes.send([daemon], signal.SIGCONT)
        print(
            f"from 3 s after the fault, for {FAULT} s, its processor was held {held:.0%} of the time; libvirt says {state}"
        )
        if state != "running":
            raise NotSetUp("the pause had begun")
        if held > 0.5:
            return True, "a stopped daemon freezes a domain that is not in its pause"
        return False, "the domain ran on"


run(main)

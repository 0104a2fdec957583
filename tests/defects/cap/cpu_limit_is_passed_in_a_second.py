"""A drain with `--cpu 0.25` sends guests to hosts that have none, so nothing is hashed there in the
background. Their daemons' CPU time is read until a guest pauses. With `control`, it is held to the
limit over that whole time, and not in each second.
"""

# Open: the limiter holds only the average. It saves up 100 ms, and delays a job for earlier ones.
# Breaks: E14

import sys
import time

from common import lab_up
from gangway_lab.processes import cpu_seconds
from harness import scenario, vms
from steps import judge

CORES = 0.25
SLACK = 1.05  # the kernel brings a running thread's time up to date only at each tick


def case():
    guests = vms(count=6, memory="256MiB", zero=0, pools={}, dirty="0kB/s")
    with lab_up(scenario(guests, hosts=(2, 2), host_memory="1GiB", cap="400Mbps")) as lab:
        pids = {name: it["pid"] for name, it in lab.hosts().items() if it["rack"] == "r02"}
        logs = list(lab.layout.guests.glob("*.jsonl"))
        rows = {name: [] for name in pids}
        lab.gangway("drain", "r01", "--cpu", CORES, "--max-pause", "60s", "--detach")
        end = time.monotonic() + 20
        while time.monotonic() < end:
            row = {n: (time.monotonic(), cpu_seconds(p), time.monotonic()) for n, p in pids.items()}
            if any('"pause"' in log.read_text() for log in logs):
                break
            for name in pids:
                rows[name].append(row[name])
            time.sleep(0.01)
        used = []
        for name, each in rows.items():
            assert each[-1][2] - each[0][0] > 5, "a guest paused too soon"
            for n, (begin, before, _) in enumerate(each):
                later = (row for row in each[n:] if row[2] - begin >= 1)
                if last := each[-1] if "control" in sys.argv else next(later, None):
                    used.append(((last[1] - before) / (last[2] - begin), name, begin - each[0][0]))
                if "control" in sys.argv:
                    break
        cores, name, since = max(used)
        return (
            cores > CORES * SLACK,
            f"{name} used {cores:.3f} cores from {since:.1f} s on, with --cpu {CORES}",
        )


judge(case)

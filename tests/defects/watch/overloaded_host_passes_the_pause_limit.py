"""As the pause begins, the source's QEMU has to share a hundredth of a core with more urgent work. Nothing fails,
and yet the guest stands still for longer than the limit. With `control` there is no other work.
"""

# Open: cancelling a pause takes the same cores as finishing it.
# Breaks: C3

import os
import subprocess

from rounds_lab import CONTROL

from gangway_lab.cgroups import Group
from last_rounds import as_the_pause_begins
from small import A, run, soon, with_breakpoints
from virt import qemu_processes

SPIN = ["sh", "-c", "read go; while :; do :; done"]


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    (qemu,), group = qemu_processes(lab, "web"), Group(
        f"{lab.layout.network_names()}-overload", "cpu"
    )
    work = [subprocess.Popen(SPIN, stdin=subprocess.PIPE) for _ in range(0 if CONTROL else 64)]
    try:
        group.limit_cores(0.01)
        for each in work:
            group.add(each.pid)
            each.stdin.close()
        with as_the_pause_begins(lab, "web", lambda: lab.start_drain("r01", max_pause="1s")):
            before = len(lab.log("web"))
            group.add(qemu)
            for thread in os.listdir(f"/proc/{qemu}/task"):
                os.sched_setscheduler(int(thread), os.SCHED_IDLE, os.sched_param(0))
        has_run = soon(lambda: any(e["event"] == "resume" for e in lab.log("web")[before:]), 1.5)
    finally:
        for each in work:
            each.kill()
        group.limit_cores(None)
        for each in work:
            each.wait()
    return not has_run, f"under a limit of 1 s, the guest ran again within 1.5 s: {bool(has_run)}"


run(case, hosts=(1, 1))

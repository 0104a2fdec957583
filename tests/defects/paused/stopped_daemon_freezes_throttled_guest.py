"""A guest that writes fast is throttled, long before its pause. Its host's gangwayd is stopped
(SIGSTOP, a debugger, a frozen control group). The guest's processors then stand still for as
long as the daemon does. libvirt says "running". With the argument `kill` the daemon is killed
at that moment instead, ten times; the guest must run on each time.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from domains import disk
from harness import BIN, wait_for
from small import A, image, run
from virt import qemu_processes

# A boot sector that fills 16 MiB with random numbers, for ever.
WRITER = bytes.fromhex(
    "fa31c08ed8e4920c02e6920f0116497c0f20c00c010f22c0b808008ed866b80100000066bf000010006669c00d66190066055ff36e3c676689076683c7046681ff0000100172e2ebda0f004f7c00000000000000000000ffff00000092cf00"
)


def case(lab, fleet):
    file = image(lab.layout.guests / "busy", WRITER.ljust(510, b"\0") + b"\x55\xaa")
    fleet.start(A, "busy", devices=disk(file))
    fleet.wait_until_listed({"busy": A})
    (qemu,) = qemu_processes(lab, "busy")
    (task,) = [
        each
        for each in Path(f"/proc/{qemu}/task").iterdir()
        if "CPU" in (each / "comm").read_text()
    ]
    field = lambda number: (task / "stat").read_text().rpartition(")")[2].split()[number]
    is_held, ticks = lambda: field(0) == "t", lambda: int(field(11)) + int(field(12))
    time.sleep(2)
    lab._drains.append(
        subprocess.Popen(
            [
                BIN / "gangway",
                "--config",
                lab.layout.client_config,
                "drain",
                "r01",
                "--cap",
                "80Mbps",
                "--max-pause",
                "300ms",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )

    def stop_while_it_holds():
        for _ in range(200):
            wait_for(is_held, 60)
            daemon = int(
                next(
                    line
                    for line in (task / "status").read_text().splitlines()
                    if "TracerPid" in line
                ).split()[1]
            )
            if daemon == 0:
                continue
            with contextlib.suppress(OSError, StopIteration):
                daemon = int(
                    next(
                        line
                        for line in Path(f"/proc/{daemon}/status").read_text().splitlines()
                        if "Tgid" in line
                    ).split()[1]
                )
                os.kill(daemon, signal.SIGSTOP)
                time.sleep(0.05)
                if is_held():
                    return daemon
                os.kill(daemon, signal.SIGCONT)
        raise RuntimeError("the guest was never held")

    if "kill" in sys.argv:
        for _ in range(10):
            stop_while_it_holds()
            lab.command("strike", "kill", A)
            time.sleep(0.5)
            before = ticks()
            time.sleep(0.5)
            if ticks() == before:
                return True, "the guest stands still after its daemon's death"
            lab.command("undo", "kill")
        return False, "the guest ran on after each of ten deaths"

    daemon = stop_while_it_holds()
    try:
        time.sleep(5)
        before = ticks()
        time.sleep(15)
        ran = ticks() - before
        print(
            "from 5 to 20 s after the stop its processor ran for",
            ran * 10,
            "ms; libvirt:",
            fleet.copy(A, "busy").state,
        )
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(daemon, signal.SIGCONT)
    return ran == 0, "the guest " + ("stood still outside any pause" if ran == 0 else "ran on")


run(case)

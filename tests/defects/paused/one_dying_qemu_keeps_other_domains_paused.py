"""A source's daemon restarts during a domain's pause. Another domain's QEMU on that host has been
killed, and cannot end.

A QEMU is left so, as <defunct>, when one of its threads waits for a dead disk. Here a tracer
holds one thread instead. With the argument `control`, that QEMU ends.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from common import ask, lab_up, notes_on
from domains import NOVA, xml
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from handover_lab import NotSetUp, libvirt_hosts, run, show_log, start_drain, states, within
from harness import wait_for
from virt import Hosts, linux, qemu_processes

GUEST, SOURCE, WAIT = "linux-0001", "r01-h01", 120
HOLD = "import ctypes, sys, time; assert ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), 0, 0) == 0; print(flush=True); time.sleep(200)"


def main():
    with lab_up(libvirt_hosts(linux("memory"))) as lab, contextlib.ExitStack() as stack:
        hosts = Hosts(lab)
        hosts.connection(SOURCE).defineXML(
            xml("other", NOVA)
        ).create()  # it has a manager, so the drain leaves it
        wait_for(lambda: lab.vms().get("other", {}).get("state") == "running")
        [other] = qemu_processes(lab, "other")

        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "paused", None)
        start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
        [(arriving, destination)] = [
            each for each in qemu_processes(lab, GUEST).items() if each[1] != SOURCE
        ]
        processes.freeze([arriving])
        breakpoints.release(GUEST, "paused", None)
        wait_for(lambda: notes_on(lab, destination, "hold"))
        lab.command("strike", "kill", SOURCE)
        wait_for(lambda: not lab.vms()[GUEST]["destination"])  # the move is aborted
        processes.send([arriving], signal.SIGCONT)  # unless it has been ended

        if "control" not in sys.argv:
            [cpu] = [
                task.name
                for task in Path(f"/proc/{other}/task").iterdir()
                if "CPU" in (task / "comm").read_text()
            ]
            tracer = subprocess.Popen([sys.executable, "-c", HOLD, cpu], stdout=subprocess.PIPE)
            stack.callback(lambda: (tracer.kill(), tracer.wait()))
            if not tracer.stdout.readline():
                raise NotSetUp("the thread could not be traced")
        os.kill(other, signal.SIGKILL)
        time.sleep(1)
        lab.command("undo", "kill")
        resumed = within(WAIT, lambda: lab.log(GUEST)[-1]["event"] == "resume")
        show_log(lab, SOURCE, last=2)
        print(f"libvirt has {GUEST} as:", states(hosts, GUEST))
        print(
            "its host is live:",
            next(host["live"] for host in ask(lab, "host", "list") if host["name"] == SOURCE),
        )
        if not resumed:
            return (
                True,
                f"{WAIT} s after its daemon came back, a healthy domain whose move was aborted is still paused",
            )
        return False, "the domain was resumed"


run(main)

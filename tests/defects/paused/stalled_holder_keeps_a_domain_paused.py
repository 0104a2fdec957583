"""A source's daemon dies after a domain's pause, and the move is aborted. The shell that keeps
libvirt's job is stalled just as the next daemon tells it to end. The domain must be resumed."""

# Breaks: C2

import os
import signal
import time

from common import lab_up, notes_on
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from handover_lab import libvirt_hosts, run, start_drain, within
from harness import wait_for
from virt import holders, linux, qemu_processes

GUEST, SOURCE = "linux-0001", "r01-h01"


def main():
    with lab_up(libvirt_hosts(linux("memory"))) as lab:
        breakpoints = Breakpoints(lab.layout)
        breakpoints.set(GUEST, "paused", None)
        start_drain(lab, "r01")
        wait_for(lambda: breakpoints.caught_on(GUEST, "paused"))
        [(arriving, destination)] = [
            each for each in qemu_processes(lab, GUEST).items() if each[1] != SOURCE
        ]
        processes.freeze([arriving])
        breakpoints.release(GUEST, "paused", None)
        wait_for(lambda: notes_on(lab, destination, "hold") and holders(lab))
        lab.command("strike", "kill", SOURCE)
        wait_for(lambda: not lab.vms()[GUEST]["destination"])  # the move is aborted
        processes.send([arriving], signal.SIGCONT)  # unless it has been ended

        [fifo] = lab.layout.host(SOURCE).libvirt_run.glob("libvirt/gangway/*.anchor")
        [holder] = holders(lab)
        before = len(lab.log(GUEST))
        os.kill(holder, signal.SIGSTOP)
        try:
            lab.command("undo", "kill")
            wait_for(lambda: not fifo.exists())
            time.sleep(1.2)  # the length of the stall, which must outlast one read of the shell's
        finally:
            os.kill(holder, signal.SIGCONT)
        is_resumed = lambda: any(line["event"] == "resume" for line in lab.log(GUEST)[before:])
        resumed = within(60, is_resumed)
        return not resumed, f"the domain was {'resumed' if resumed else 'left paused'}"


run(main)

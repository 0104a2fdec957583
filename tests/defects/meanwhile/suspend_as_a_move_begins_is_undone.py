"""`virsh suspend` of a running domain succeeds just as its move begins, long before any pause, while
Gangway has a job of libvirt's open to read the offer. The domain must stay suspended.

The daemon is stopped for a moment to force that order. With `plain` nothing is stopped: the command
is given as soon as the job shows, and the script fails only by chance.
With `control`, the command comes before the drain."""

# Breaks: H2

import os
import signal
import sys

import libvirt
from gangway_lab import processes
from small import A, end_of, patient, run, start_drain
from harness import wait_for
from virt import qemu_processes


def case(lab, fleet):
    patient(lab, fleet)
    domain = fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    status = lab.layout.host(A).libvirt_run / "libvirt/qemu/db.xml"
    has_job = lambda: "async='migration out'" in status.read_text()
    if "control" in sys.argv:
        domain.suspend()
        drain = start_drain(lab, "r01")
    elif "plain" in sys.argv:
        drain = start_drain(lab, "r01")
        while not has_job():
            assert drain.poll() is None
        assert domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING
        domain.suspend()
        print("copies then:", qemu_processes(lab, "db"))
    else:
        (qemu,) = qemu_processes(lab, "db")
        processes.freeze([qemu])  # Begin asks QEMU whether it can be migrated
        drain = start_drain(lab, "r01")
        wait_for(has_job)
        lab.command("strike", "pause", A)
        os.kill(qemu, signal.SIGCONT)
        assert domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING
        assert len(qemu_processes(lab, "db")) == 1  # the destination has not even been asked
        domain.suspend()
        assert domain.state()[0] == libvirt.VIR_DOMAIN_PAUSED
        lab.command("undo", "pause")
    print(end_of(lab, drain))
    states = {host: copy.state for host, copy in fleet.copies("db").items()}
    return "running" in states.values(), f"after the suspend and the drain it is {states}"


run(case)

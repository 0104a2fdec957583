"""`virsh suspend` of a running domain succeeds just after its move's quiet stop has ended, long before
the pause. The domain must stay suspended.

The daemon is stopped for a moment, to force that order. With `control`, the command comes once the
daemon has seen the end of the quiet stop. With `plain` nothing is stopped: the command is given as
soon as the domain runs again, and the script fails only by chance."""

# Breaks: H2

import os
import signal
import sys

import libvirt
from common import notes_on
from gangway_lab import processes
from harness import wait_for
from small import (
    A,
    arriving_qemu,
    end_of,
    held_at,
    logged,
    patient,
    run,
    start_drain,
    with_breakpoints,
)
from virt import has_no_job


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    domain = fleet.start(A, "db")
    fleet.wait_until_listed({"db": A})
    daemon = lab.hosts()[A]["pid"]
    assert str(lab.folder) in open(f"/proc/{daemon}/cmdline").read()
    runs = lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING
    if "plain" in sys.argv:
        drain = start_drain(lab, "r01")
        while runs():
            assert drain.poll() is None
        while not runs():
            pass
        domain.suspend()
    else:
        with held_at(lab, "db", "stopping") as arrive:
            drain = start_drain(lab, "r01")
            arrive()
            lab.command("strike", "pause", arriving_qemu(lab, "db")[1])  # so no pause can begin
            processes.freeze([daemon])
        wait_for(lambda: lab.log("db")[-1].get("quiet"))
        wait_for(lambda: runs() and has_no_job(domain))
        if "control" in sys.argv:
            os.kill(daemon, signal.SIGCONT)
            wait_for(lambda: not notes_on(lab, A, "hold"))
        domain.suspend()
        assert domain.state()[0] == libvirt.VIR_DOMAIN_PAUSED
        os.kill(daemon, signal.SIGCONT)
        lab.command("undo", "pause")
    print(end_of(lab, drain))
    logged(fleet, A, "aborted")
    states = {host: copy.state for host, copy in fleet.copies("db").items()}
    return "running" in states.values(), f"after the suspend and the drain it is {states}"


run(case)

"""In the last rounds of a move a tool stops the guest for a moment through QEMU's monitor, and lets it
run again. Later libvirtd is restarted. Nobody wants the domain suspended, so it must run.
With `control`, the guest is not stopped."""

import sys
import threading

import libvirt_qemu
from harness import wait_for
from last_rounds import Guest, in_last_rounds
from small import A, logged, patient, run, soon


def case(lab, fleet):
    patient(lab, fleet)
    guest = Guest(fleet, "web")
    with in_last_rounds(lab, guest) as (drain, _):
        for command in () if "control" in sys.argv else ("stop", "cont"):
            libvirt_qemu.qemuMonitorCommand(guest.domain, f'{{"execute":"{command}"}}', 0)
        wait_for(lambda: guest.states()["r01"] == "running")
        used = guest.domain.vcpus()[0][0][2]
        wait_for(lambda: guest.domain.vcpus()[0][0][2] > used + 10e6)
        lab.command("strike", "kill-libvirtd", A)
        cancelling = threading.Thread(target=lab.gangway, args=("drains", "cancel"))
        cancelling.start()
        wait_for(lambda: "cancelling a domain's migration" in fleet.log(A))
        lab.command("undo", "kill-libvirtd")
    cancelling.join()
    drain.wait(120)
    fleet._connections.pop(A, None)
    wait_for(lambda: guest.states().get("r01") in ("running", "paused"))
    soon(lambda: lab.vms()["web"]["state"] == "suspended", 10)
    logged(fleet, A, "suspended")
    states = guest.states()
    return "running" not in states.values(), f"its copies are {states}"


run(case)

"""The destination's daemon dies just after Finish, so a domain with 64 processors waits there, paused.
Four devices are plugged into it meanwhile. Nobody resumes or suspends it, so the next daemon must resume it.
With `control`, nothing is plugged in."""

import sys

import libvirt
from small import run, soon
from test_domain_arrivals import start
from test_held_copies import kill_daemon_after_finish

DEVICE = "<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>"


def case(lab, fleet):
    start(lab, fleet, "web", more="<vcpu>64</vcpu>")
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    domain = fleet.domain(destination, "web")
    for _ in range(0 if "control" in sys.argv else 4):
        domain.attachDeviceFlags(DEVICE, libvirt.VIR_DOMAIN_AFFECT_LIVE)
    lab.command("undo", "kill")
    status = drain.wait(200)
    runs = soon(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING, 10)
    return not runs, f"the drain exited with {status}; its copies are {fleet.copies('web')}"


run(case)

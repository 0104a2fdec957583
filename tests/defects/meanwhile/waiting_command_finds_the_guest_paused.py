"""`virsh managedsave` waits for a move's job, and the source's daemon dies in the pause. The command
runs before the guest is resumed, and saves it as suspended. With `control`, the command comes after
that resume.
"""

# Breaks: H2

import subprocess
import sys
import time

from harness import wait_for
from last_rounds import Guest, as_the_pause_begins
from small import A, patient, run


def case(lab, fleet):
    patient(lab, fleet)
    guest = Guest(fleet, "web")
    save = lambda: subprocess.Popen(["virsh", "-qc", fleet.uris[A], "managedsave", "web"])
    with as_the_pause_begins(lab, "web", lambda: fleet.drain("r01", "--detach")):
        command = None if "control" in sys.argv else save()
        time.sleep(1)  # nothing shows that it waits
        lab.command("strike", "kill", A)
    if not command:
        wait_for(lambda: lab.log("web")[-1]["event"] == "resume" and len(lab.log("web")) == 5)
        command = save()
    assert command.wait() == 0
    status = lab.layout.host(A).libvirt / "lib/libvirt/qemu/save/web.save"
    was_running = status.read_bytes()[24:28] != bytes(4)  # a field of libvirt's header
    return not was_running, f"{guest.name} was saved as {'running' if was_running else 'paused'}"


run(case)

"""Something removes Gangway's libvirt hook, as a tool that manages /etc/libvirt would. The daemon
never looks again, and `gangway doctor` finds nothing. The host loses power, and its domain is
restarted elsewhere. When the host returns, libvirt autostarts a second copy, and both go on
running.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import attempt
from harness import wait_for
from small import A, run, soon
from virt import Copy


def case(lab, fleet):
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    hook = lab.layout.host(A).libvirt / "etc/hooks/qemu.d/gangway"
    for host in fleet.uris:  # as the doctor advises after an installation
        lab.command("strike", "kill-libvirtd", host)
    lab.command("undo", "kill-libvirtd")
    time.sleep(3)
    hook.unlink()
    time.sleep(12)
    status, said = attempt(lab, "doctor")
    print(
        "the hook is back:",
        hook.exists(),
        "; doctor's status:",
        status,
        "; it mentions the hook:",
        "hook" in said,
    )
    fleet.cut_power(A)
    soon(lambda: fleet.running().get("web", A) != A, 20)
    lab.command("strike", "kill", A)  # the package starts gangwayd after libvirtd
    lab.command("undo", "power-loss")
    wait_for(lambda: fleet.copies("web").get(A, Copy("", 0, 0)).state != "unknown")
    time.sleep(2)
    lab.command("undo", "kill")
    time.sleep(15)
    running = sorted(host for host, copy in fleet.copies("web").items() if copy.state == "running")
    print("15 s after the host's return:", fleet.copies("web"), "; vm list:", fleet.running())
    return len(running) > 1, f"the domain runs on {running}"


run(case, hosts=(2, 2))

"""The source's daemon dies between the handover and the commit, and its libvirtd restarts. A live
change of the domain there then succeeds on the paused copy, and never reaches the guest.
With `control`, libvirtd stays up.
"""

# Open: no job outlasts libvirtd.

# Breaks: A2 B4

import subprocess
import sys

from harness import wait_for
from small import A, arriving_qemu, held_at, hosts_running, run, start_drain, with_breakpoints
from virt import Hosts


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01")
        arrive()
        destination = arriving_qemu(lab, "web")[1]
        lab.command("strike", "kill", A)
    wait_for(lambda: hosts_running(fleet, "web") == [destination])
    if "control" not in sys.argv:
        lab.command("strike", "kill-libvirtd", A)
        lab.command("undo", "kill-libvirtd", A)
        wait_for(lambda: Hosts(lab).copies("web")[A].state != "unknown")
    change = ["timeout", "10", "virsh", "-c", fleet.uris[A], "desc", "web", "--live", "changed"]
    succeeded = subprocess.run(change, capture_output=True).returncode == 0
    reached = "changed" in fleet.domain(destination, "web").XMLDesc()
    return succeeded and not reached, f"it succeeded: {succeeded}; the guest has it: {reached}"


run(case)

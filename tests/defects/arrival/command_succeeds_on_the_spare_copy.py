"""The source's daemon dies between the handover and the commit. A live change of the domain there
must not succeed on the paused copy, where the guest never gets it. With `control`, the daemon stays up.
"""

import subprocess
import sys

from harness import wait_for
from small import A, arriving_qemu, held_at, hosts_running, run, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01")
        arrive()
        destination = arriving_qemu(lab, "web")[1]
        if "control" not in sys.argv:
            lab.command("strike", "kill", A)
    wait_for(lambda: hosts_running(fleet, "web") == [destination])
    change = ["timeout", "10", "virsh", "-c", fleet.uris[A], "desc", "web", "--live", "changed"]
    succeeded = subprocess.run(change, capture_output=True).returncode == 0
    reached = "changed" in fleet.domain(destination, "web").XMLDesc()
    return succeeded and not reached, f"it succeeded: {succeeded}; the guest has it: {reached}"


run(case)

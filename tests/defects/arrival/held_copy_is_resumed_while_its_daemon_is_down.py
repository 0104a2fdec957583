"""The source's daemon dies between the handover and the commit. `virsh resume` at the source then
runs the held copy beside the guest. With `control`, the daemon stays up.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: A5

import subprocess
import sys

from harness import wait_for
from small import A, B, B2, arriving_qemu, held_at, run, soon, start_drain, with_breakpoints
from test_restart_gate import hosts_running


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01")
        arrive()
        destination = arriving_qemu(lab, "web")[1]
        (mirror,) = {B, B2} - {destination}
        lab.command("strike", "kill", mirror)  # so the move cannot commit
    wait_for(lambda: hosts_running(fleet, "web") == [destination])
    if "control" not in sys.argv:
        lab.command("strike", "kill", A)
    resume = ["timeout", "5", "virsh", "-c", fleet.uris[A], "resume", "web"]
    soon(lambda: subprocess.run(resume, capture_output=True).returncode == 0, 10)
    hosts = hosts_running(fleet, "web")
    return len(hosts) > 1, f"the domain runs on {hosts}"


run(case)

"""`virsh destroy` is given on a domain's host in the pause of its move, before the guest has run
anywhere else. Either the command must fail, or the guest must be off afterwards.
With `control`, it comes a little earlier, before the root is sent."""

# Open: expected to fail until this defect is fixed.
# Breaks: H1

import subprocess
import sys

from small import A, end_of, held_at, hosts_running, patient, run, start_drain, with_breakpoints


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "paused" if "control" in sys.argv else "committed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        destroy = ["timeout", "60", "virsh", "-c", fleet.uris[A], "destroy", "web"]
        said = subprocess.run(destroy, capture_output=True, text=True)
    print(end_of(lab, drain))
    hosts = hosts_running(fleet, "web")
    return said.returncode == 0 and hosts, f"virsh said {said.stdout.strip()!r}; it runs on {hosts}"


run(case)

"""A definition is edited at the source between the handover and the commit, so the source keeps it.
A command that has waited for the move then succeeds on that stopped domain, and never reaches the
guest.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import time

from harness import wait_for
from small import A, INACTIVE, held_at, run, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        process = start_drain(lab, "r01")
        arrive()
        edited = domain.XMLDesc(INACTIVE).replace("</name>", "</name><title>edited</title>", 1)
        fleet.connection(A).defineXML(edited)
        virsh = subprocess.Popen(["virsh", "-c", fleet.uris[A], "autostart", "--disable", "web"])
        time.sleep(1)
    succeeded = virsh.wait(120) == 0
    process.wait(170)
    host = wait_for(lambda: fleet.running().get("web"))
    lost = succeeded and fleet.domain(host, "web").autostart()
    return lost, f"the command succeeded: {succeeded}; the guest is {fleet.copies('web')}"


run(case)

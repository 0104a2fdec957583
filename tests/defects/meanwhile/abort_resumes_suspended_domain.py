"""An administrator suspends a domain in the last part of its move, and cancels the drain. The
domain runs again.
"""

# Open: expected to fail until this defect is fixed.

import subprocess
import time

import libvirt
from harness import BIN, wait_for
from small import A, arriving_qemu, held_at, patient, run, start_drain, with_breakpoints


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "stopping") as arrive:  # the quiet stop
        process = start_drain(lab, "r01")
        arrive()
        destination = arriving_qemu(lab, "web")[1]
        lab.command(
            "strike", "pause", destination
        )  # it stands for the last rounds of a large guest
    wait_for(
        lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING
        and domain.jobInfo()[0] != libvirt.VIR_DOMAIN_JOB_NONE
    )
    time.sleep(1)
    domain.suspend()
    print("after virsh suspend:", fleet.copy(A, "web").state)
    cancel = subprocess.Popen(
        [BIN / "gangway", "--config", lab.layout.client_config, "drains", "cancel"],
        stdout=subprocess.DEVNULL,
    )
    time.sleep(3)
    lab.command("undo", "pause")
    cancel.wait(120), process.wait(120)
    time.sleep(2)
    print("after the cancel:", fleet.copies("web"))
    states = [copy.state for copy in fleet.copies("web").values()]
    return "running" in states, f"the suspended domain is {states}"


run(case)

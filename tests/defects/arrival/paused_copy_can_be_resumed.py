"""A move has been handed over, and waits for its commit. The source's gangwayd restarts, and does
not take libvirt's job again. So with every daemon running, `virsh resume` on the source starts
a second copy. Before that restart libvirt refuses it.
"""

# Open: expected to fail until this defect is fixed.

import time

import libvirt
from harness import wait_for
from small import A, B, B2, held_at, run, soon, start_drain, with_breakpoints


def case(lab, fleet):
    with_breakpoints(lab, "web")
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "resumed") as arrive:
        start_drain(lab, "r01")
        (mirror,) = {B, B2} - {arrive()}
        lab.command("strike", "kill", mirror)  # so the move cannot commit
    time.sleep(3)

    def resume():
        try:
            domain.resume()
            return {host: copy.state for host, copy in fleet.copies("web").items()}
        except libvirt.libvirtError as error:
            return {"error": str(error)[:70]}

    print("control, before the restart:", resume())
    lab.command("strike", "kill", A), lab.command("undo", "kill", A)
    wait_for(lambda: fleet.log(A).count("ready, with") == 2)
    time.sleep(5)
    assert lab.vms()["web"]["uncommitted_source"] == A
    states = resume()
    began = time.monotonic()
    print("5 s after the restart:", states)
    if soon(lambda: fleet.copy(A, "web").state != "running", 20):
        print(f"Gangway paused it again after {time.monotonic() - began:.1f} s")
    doubled = list(states.values()).count("running") > 1
    return doubled, "both copies ran" if doubled else "the source's copy could not be resumed"


run(case)

"""An error of its disk pauses a domain after its move has begun, and before the move's last rounds. Nobody
has suspended it, so `vm list` must go on saying `paused`, on which GangwayGuestsDown fires. With `control`,
the error comes just before the drain."""

# Breaks: F2

import resource
import sys

from disk_jobs import disk_xml, works, writer_image
from harness import wait_for
from small import A, end_of, run, soon, start_drain
from virt import incoming_qemus_held, qemu_processes


def case(lab, fleet):
    image = writer_image(lab.layout.guests / "web.raw")
    domain = fleet.start(A, "web", devices=disk_xml(image, driver="error_policy='stop'"))
    fleet.wait_until_listed({"web": A})
    wait_for(lambda: works(domain))
    (qemu,) = qemu_processes(lab, "web")

    def fail_its_disk():
        resource.prlimit(qemu, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
        wait_for(lambda: domain.state() == [3, 5])  # paused, by an I/O error

    if "control" in sys.argv:
        fail_its_disk()
        drain = start_drain(lab, "r01")
    else:
        with incoming_qemus_held(lab) as is_held:
            drain = start_drain(lab, "r01")
            wait_for(is_held)
            fail_its_disk()
    print("the drain:", end_of(lab, drain))
    is_wrong = soon(lambda: lab.vms()["web"]["state"] == "suspended", 15)
    vm = lab.vms()["web"]
    return is_wrong, f"it is {vm['state']} on {vm['host']}: {vm['note']}"


run(case)

"""An error of its disk pauses a domain, and its host is drained. Nobody has suspended it, so
`vm list` must go on saying `paused`, on which GangwayGuestsDown fires. With `control`, there is no
drain."""

# Breaks: F2

import resource
import sys

from disk_jobs import disk_xml, works, writer_image
from harness import wait_for
from small import A, drain, run, soon
from virt import qemu_processes


def case(lab, fleet):
    image = writer_image(lab.layout.guests / "web.raw")
    domain = fleet.start(A, "web", devices=disk_xml(image, driver="error_policy='stop'"))
    fleet.wait_until_listed({"web": A})
    assert works(domain)
    (qemu,) = qemu_processes(lab, "web")
    resource.prlimit(qemu, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))  # writes fail
    wait_for(lambda: lab.vms()["web"]["state"] == "paused")
    print("before:", lab.vms()["web"]["note"])
    if "control" not in sys.argv:
        print("the drain:", drain(lab, "r01"))
    is_wrong = soon(lambda: lab.vms()["web"]["state"] == "suspended", 15)
    vm = lab.vms()["web"]
    return is_wrong, f"it is {vm['state']} on {vm['host']}: {vm['note']}"


run(case)

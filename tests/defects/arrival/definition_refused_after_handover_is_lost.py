"""During a move, `virsh attach-disk --config` adds a local disk for the domain's next boot. The
destination refuses that definition after the handover. The move commits, the source undefines
the domain, and the drain says "safe". A shutdown then ends the domain for good.
"""

# Open: expected to fail until this defect is fixed.

import time

from domains import disk
from harness import wait_for
from small import A, CONFIG, definitions, end_of, image, logged, run, soon, start_drain, var_lib
from virt import incoming_qemus_held


def case(lab, fleet):
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    image(var_lib(lab, A) / "libvirt/images/extra.img")
    with incoming_qemus_held(lab) as is_held:  # the move has begun; a real one copies for minutes
        process = start_drain(lab, "r01")
        wait_for(is_held)
        fleet.domain(A, "web").attachDeviceFlags(disk("/var/lib/libvirt/images/extra.img"), CONFIG)
        time.sleep(3)
    print("drain:", end_of(lab, process))
    time.sleep(2)
    print(
        "after the drain:",
        fleet.copies("web"),
        "; vm list:",
        {n: (v["state"], v["last_error"]) for n, v in lab.vms().items()},
    )
    (host,) = [host for host, copy in fleet.copies("web").items() if copy.state == "running"]
    logged(fleet, host, "guests.allow")
    fleet.domain(host, "web").destroy()
    soon(lambda: not lab.vms(), 15)
    time.sleep(2)
    print("after a shutdown:", fleet.copies("web"), "; vm list:", list(lab.vms()))
    if not definitions(fleet, "web"):
        return True, "no host and no record has the domain's definition"
    return False, "a host still has the definition"


run(case)

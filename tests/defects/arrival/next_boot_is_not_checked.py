"""Only the running domain's needs are checked. Here its persistent definition also has a local
disk (`virsh attach-disk --config`), in a folder that the hosts allow. The drain moves it and
says "safe". At its next start that disk is in the rack that is off, or is another host's file
of that name.
"""

# Open: expected to fail until this defect is fixed.

import time

import libvirt
from domains import disk
from small import A, CONFIG, drain, image, reconfigure, run, var_lib

PATH = "/var/lib/libvirt/images/data.img"


def case(lab, fleet):
    reconfigure(
        lab,
        list(fleet.uris),
        lambda config: config["guests"]["allow"].append("/var/lib/libvirt/images"),
    )
    image(var_lib(lab, A) / "libvirt/images/data.img")
    fleet.start(A, "web").attachDeviceFlags(disk(PATH), CONFIG)
    fleet.wait_until_listed({"web": A})
    time.sleep(6)
    print("drain:", drain(lab, "r01"))
    domain = fleet.domain(fleet.running()["web"], "web")
    domain.destroy()
    try:
        domain.create()
    except libvirt.libvirtError as error:
        return True, f"after the drain it cannot be started: {error}"
    return False, "it can be started"


run(case)

"""Three suspended domains with a disk are drained. One then gets a second disk, and one a CD in
its empty drive. The next drain crashes their QEMUs.
"""

# Open: expected to fail until this defect is fixed.

import time

from domains import disk
from small import A, drain, image, run
from virt import qemu_processes

DRIVE = "<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{}<target dev='hdc' bus='ide'/><readonly/></disk>"
NAMES = ["untouched", "new-disk", "new-cd"]


def case(lab, fleet):
    for name in NAMES:
        fleet.start(
            A, name, devices=disk(image(lab.layout.guests / name)) + DRIVE.format("")
        ).suspend()
    fleet.wait_until_listed(dict.fromkeys(NAMES, A))
    print("first drain:", drain(lab, "r01"))
    lab.gangway("uncordon", "r01")
    hosts = fleet.running()
    assert A not in hosts.values()
    fleet.domain(hosts["new-disk"], "new-disk").attachDevice(
        disk(image(lab.layout.guests / "second")).replace("vda", "vdb")
    )
    fleet.domain(hosts["new-cd"], "new-cd").updateDeviceFlags(
        DRIVE.format(f"<source file='{image(lab.layout.guests / 'cd.iso')}'/>")
    )
    time.sleep(6)
    print("second drain:", drain(lab, "r02"))
    dead = []
    for name in NAMES:
        log = (lab.layout.host(hosts[name]).libvirt / f"log/libvirt/qemu/{name}.log").read_text()
        print(
            name,
            fleet.copies(name),
            [line for line in log.splitlines() if "Assertion" in line or "reason=crashed" in line],
        )
        if not qemu_processes(lab, name):
            dead.append(name)
    return dead, f"the drain killed {dead}" if dead else "every domain is alive"


run(case, hosts=(2, 2))

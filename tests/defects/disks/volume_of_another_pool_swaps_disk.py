"""A disk is given as <source pool= volume=>. The destination has the source's storage too, but its
pool of that name is another directory, with a volume of the same name. (In a pool of the type
scsi or iscsi, every host has a volume named unit:0:0:1.) The running guest's disk is silently
another. With the argument `control`, the pools are alike.
"""

# Open: expected to fail until this defect is fixed.

import os
import sys
from pathlib import Path

from small import A, drain, image, run
from virt import qemu_processes

DISK = "<disk type='volume'><driver name='qemu' type='raw'/><source pool='vms' volume='db.img'/><target dev='vda' bus='virtio'/></disk>"


def case(lab, fleet):
    live, old = lab.layout.guests / "live", lab.layout.guests / "old"
    image(live / "db.img", b"live data"), image(old / "db.img", b"last year's data")
    for host in fleet.uris:
        folder = live if host == A or "control" in sys.argv else old
        fleet.connection(host).storagePoolCreateXML(
            f"<pool type='dir'><name>vms</name><target><path>{folder}</path></target></pool>"
        )
    fleet.start(A, "db", devices=DISK)
    fleet.wait_until_listed({"db": A})

    def opened():
        pid, host = next(iter(qemu_processes(lab, "db").items()))
        files = [Path(os.readlink(fd)) for fd in Path(f"/proc/{pid}/fd").iterdir()]
        return host, next(
            str(file.relative_to(lab.layout.guests)) for file in files if file.name == "db.img"
        )

    before = opened()
    print("drain:", drain(lab, "r01"))
    after = opened()
    print(f"QEMU had {before} open, and now has {after}")
    return after[1] != before[1], f"the running guest's disk is {after[1]}"


run(case)

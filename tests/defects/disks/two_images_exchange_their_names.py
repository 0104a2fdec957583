"""Two images of one running domain exchange their names. Each path still leads to a file that QEMU
has open, so the move goes ahead, and the guest's disks change places.
"""

# Open: expected to fail until this defect is fixed.

from domains import disk
from small import A, drain, image, run


def case(lab, fleet):
    first, second = (image(lab.layout.guests / name, name.encode()) for name in ("one", "two"))
    fleet.start(A, "db", devices=disk(first) + disk(second).replace("vda", "vdb"))
    fleet.wait_until_listed({"db": A})
    aside = first.rename(lab.layout.guests / "aside")
    second.rename(first)
    aside.rename(second)
    print("the drain:", drain(lab, "r01"))
    host = fleet.running()["db"]
    return host != A, "its disks have changed places" if host != A else "it has stayed"


run(case)

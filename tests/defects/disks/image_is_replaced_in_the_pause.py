"""An image is replaced by a rename just as its domain is paused. The move is aborted, but the
source's QEMU has already opened the path again, so the guest goes on with the other file.
"""

# Open: expected to fail until this defect is fixed.

import os
from pathlib import Path

from domains import disk
from small import A, end_of, held_at, image, patient, run, start_drain, with_breakpoints
from virt import qemu_processes


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    path = image(lab.layout.guests / "db.img", b"live")
    fleet.start(A, "db", devices=disk(path))
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "stopping") as arrive:
        drain = start_drain(lab, "r01", "--verify", "full")  # it makes no quiet stop
        arrive()
        image(lab.layout.guests / "new.img", b"restored").rename(path)
    print("the drain:", end_of(lab, drain))
    for pid, host in qemu_processes(lab, "db").items():
        files = [each.stat() for each in Path(f"/proc/{pid}/fd").iterdir() if each.is_file()]
        if any(os.path.samestat(path.stat(), each) for each in files):
            return True, f"on {host} it has the file that replaced its image"
    return False, "it has its own disk"


run(case)

"""Each rack's /var/lib/libvirt/images is a link to its own folder on storage that all hosts have.
The second folder has an old copy of a disk. Gangway checks that the destination has the first
folder, but not that the disk's path leads there. The running guest gets the old copy.
"""

# Open: expected to fail until this defect is fixed.

import shutil

from domains import disk
from small import A, drain, image, run, var_lib


def case(lab, fleet):
    for host in fleet.uris:
        folder = image(
            lab.layout.guests / host[:3] / "db.img",
            b"current data" if host == A else b"last year's copy",
        ).parent
        link = var_lib(lab, host) / "libvirt/images"
        shutil.rmtree(link, ignore_errors=True)
        link.symlink_to(folder)
    fleet.start(A, "db", devices=disk("/var/lib/libvirt/images/db.img"))
    fleet.wait_until_listed({"db": A})
    read = lambda host: fleet.domain(host, "db").blockPeek("vda", 0, 16).rstrip(b"\0").decode()
    before = read(A)
    print("drain:", drain(lab, "r01"))
    host = fleet.running()["db"]
    print(f"its disk held {before!r}; on {host} it holds {read(host)!r}")
    return read(host) != before, f"the running guest's disk holds {read(host)!r}"


run(case)

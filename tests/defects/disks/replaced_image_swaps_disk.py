"""Somebody puts another file in the place of a running domain's image, by rename, as `rsync` or
`qemu-img convert` and `mv` do. The guest goes on with the file that QEMU has open. A drain
gives it the other file in mid-run, and the last reference to its real data goes. With
`control`, nothing is replaced.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

from disk_jobs import counts, disk_xml, works, writer_image
from small import A, drain, run


def case(lab, fleet):
    file = writer_image(lab.layout.guests / "db.img")
    domain = fleet.start(A, "db", devices=disk_xml(file))
    fleet.wait_until_listed({"db": A})
    assert works(domain)
    if "control" not in sys.argv:
        writer_image(file.with_suffix(".new")).rename(file)
    time.sleep(6)  # a reading of its XML
    print("before the drain: writes, wrong reads, errors =", counts(domain))
    print("drain:", drain(lab, "r01"))
    host = fleet.running()["db"]
    domain = fleet.domain(host, "db")
    assert works(domain)
    time.sleep(1)
    last, wrong, failed = counts(domain)
    print(f"on {host}: writes, wrong reads, errors =", (last, wrong, failed))
    return wrong, f"the guest read {wrong} blocks that lacked what it had written"


run(case)

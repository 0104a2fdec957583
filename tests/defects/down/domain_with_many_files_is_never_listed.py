"""A domain has four disks, each with six external snapshots. It must be listed, like any active domain.
With `control`, each has two. With `huge`, each has 24, which no record can list."""

# Breaks: H1

import sys

from disk_jobs import disk_xml, sh
from small import A, logged, run, soon


def case(lab, fleet):
    devices = ""
    for target in ("vda", "vdb", "vdc", "vdd"):
        backing = []
        for day in range(3 if "control" in sys.argv else 25 if "huge" in sys.argv else 7):
            top = lab.layout.guests / f"prod-db-01-{target}.snapshot-202701{day:02}.qcow2"
            sh("qemu-img", "create", "-f", "qcow2", *backing, top, "8M")
            backing = ["-b", top, "-F", "qcow2"]
        devices += disk_xml(top, "qcow2", target=target)
    fleet.start(A, "db", devices=devices)
    is_listed = soon(lambda: fleet.running() == {"db": A}, 30)
    logged(fleet, A, "too long")
    return not is_listed, f"it is listed: {bool(is_listed)}"


run(case)

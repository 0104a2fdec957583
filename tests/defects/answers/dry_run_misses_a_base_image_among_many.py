"""A domain has so many base images that its record has no room for a sample of each, and the last
differs at every destination. The dry run must refuse it. With `control`, it has only that one."""

# Open: a domain's record is bounded, since every host is sent its needs.
# Breaks: H5 H9

import sys

from small import A, drain, run, soon
from test_domain_disks import IMAGES, image, local, qcow2

DISKS, SUFFIX = 1 if "control" in sys.argv else 12, "x" * 150


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    devices = ""
    for i in range(DISKS):
        base = f"base-{i:02}-{SUFFIX}.img"
        for host in fleet.uris:
            image(local(lab, host) / base, "June" if host != A and i == DISKS - 1 else "May")
        disk = qcow2(lab, f"disk-{i:02}", "-b", f"{IMAGES}/{base}", "-F", "raw")
        devices += disk.replace("vda", f"vd{chr(97 + i)}")
    fleet.start(A, "based", devices=devices)
    fleet.wait_until_listed({"based": A})

    foretold, said = drain(lab, "r01", "--dry-run")
    if foretold != 0:
        return False, said
    lab.start_drain("r01")
    assert soon(lambda: "has other content" in fleet.log(A), 120)
    return True, "the dry run passed a domain whose move was refused"


run(case)

"""A domain is moved, and runs. `virsh blockcopy --pivot` gives it another file, and it runs on. It is then suspended, and its host drained.
It must move, and must not be refused as one that has never run here. With `control` its disk is not copied."""

# Breaks: E6 H2

import sys

import libvirt
from disk_jobs import disk_xml, pivot, publish_label, works, writer_image
from harness import wait_for
from small import A, drain, run


def case(lab, fleet):
    old, new = writer_image(lab.layout.guests / "old.raw"), lab.layout.guests / "new.raw"
    fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    assert drain(lab, "r01")[0] == 0
    lab.gangway("uncordon", "r01")
    domain = fleet.domain(fleet.running()["db"], "db")
    if "control" not in sys.argv:
        copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
        domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
        pivot(domain)
    publish_label(lab, "db", "after")
    assert works(domain)
    wait_for(lambda: domain.vcpus()[0][0][2] > 2e9, 600)  # nanoseconds that it has run here
    domain.suspend()
    status, said = drain(lab, "r02")
    return status != 0, said


run(case, hosts=(2, 2))

"""A domain is defined on several hosts. The hosts of r02 once saved it (`virsh managedsave`, as
libvirt-guests does at a shutdown), and it was then started on A. A drain moves it to r02, and
leaves the old saved memory attached to it. The next `virsh start` after a shutdown restores
that memory onto the newer disk. With the argument `control`, those hosts have only the
definition.
"""

# Open: expected to fail until this defect is fixed.

import sys

import libvirt
from disk_jobs import disk_xml, works, writer_image
from domains import xml
from small import A, B, B2, drain, run


def case(lab, fleet):
    devices = disk_xml(writer_image(lab.layout.guests / "db.img"))
    definition = fleet.connection(A).defineXML(xml("db", devices=devices)).XMLDesc()
    for host in (B, B2):
        other = fleet.connection(host).defineXML(definition)
        if "control" not in sys.argv:
            other.create()
            assert works(other)
            other.managedSave()
            fleet.wait_until_listed({})
    fleet.domain(A, "db").create()
    fleet.wait_until_listed({"db": A})
    status, said = drain(lab, "r01")
    print("drain:", status, said)
    domain = fleet.domain(fleet.running()["db"], "db")
    print("the running domain has a managed save:", bool(domain.hasManagedSaveImage()))
    domain.destroy()
    domain.create()
    restored = domain.state()[1] == libvirt.VIR_DOMAIN_RUNNING_RESTORED
    return restored, "after a stop and a start it " + (
        "runs from memory that was saved before it ran on A" if restored else "has booted"
    )


run(case)

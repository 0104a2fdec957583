"""A domain has a checkpoint, as every tool for incremental backups makes. After a drain no host
knows it, though its bitmap stays in the disk.
"""

# Open: expected to fail until this defect is fixed.

import time

import libvirt
from domains import disk
from gangway_lab import linux
from small import A, drain, run

CHECKPOINT = "<domaincheckpoint><name>monday</name></domaincheckpoint>"


def case(lab, fleet):
    file = lab.layout.guests / "db.qcow2"
    linux.tool("qemu-img", "create", "-f", "qcow2", file, "8M")
    fleet.start(A, "db", devices=disk(file).replace("raw", "qcow2")).checkpointCreateXML(CHECKPOINT)
    fleet.wait_until_listed({"db": A})
    print("drain:", drain(lab, "r01"))
    time.sleep(2)
    found = {
        host: [each.getName() for each in fleet.domain(host, "db").listAllCheckpoints()]
        for host in fleet.copies("db")
    }
    files = [
        str(each.relative_to(lab.layout.hosts))
        for each in lab.layout.hosts.glob("*/libvirt/lib/libvirt/qemu/checkpoint/db/*")
    ]
    print("checkpoints:", found, "; their files:", files)
    host = fleet.running()["db"]
    if found[host]:
        return False, "the domain still has its checkpoint"
    for doing, call in (
        (
            "an incremental backup",
            lambda d: d.backupBegin(
                "<domainbackup><incremental>monday</incremental></domainbackup>", None
            ),
        ),
        ("making it again", lambda d: d.checkpointCreateXML(CHECKPOINT)),
    ):
        try:
            call(fleet.domain(host, "db"))
        except libvirt.libvirtError as error:
            print(f"{doing}: {error}")
    return True, "the drain deleted the domain's checkpoint, and did not say so"


run(case)

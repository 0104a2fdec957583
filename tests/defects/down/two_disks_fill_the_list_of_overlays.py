"""Two busy disks are each backed up 32 times, and the committed overlays are kept. A third, idle disk is
backed up once. The host loses power. The domain must be restarted. With `control`, there are 2 backups."""

# Breaks: C4

import os
import sys
import time

import libvirt
from disk_jobs import disk_xml, publish_label, sh
from harness import wait_for
from small import A, run, soon

DISKS = ["vda", "vdb", "vdc"]


def case(lab, fleet):
    shared = lab.layout.guests
    for disk in DISKS:
        sh("qemu-img", "create", "-f", "qcow2", shared / disk, "8M")
    disks = "".join(disk_xml(shared / disk, "qcow2", target=disk) for disk in DISKS)
    domain = fleet.start(A, "db", devices=disks)
    fleet.wait_until_listed({"db": A})
    publish = lambda group: publish_label(lab, "db", group)

    def back_up(disk, name):
        others = "".join(f"<disk name='{o}' snapshot='no'/>" for o in DISKS if o != disk)
        domain.snapshotCreateXML(
            f"""<domainsnapshot><disks><disk name='{disk}'><source file='{shared / name}'/></disk>
            {others}</disks></domainsnapshot>""",
            libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
        )
        publish(f"{name}-begun")
        domain.blockCommit(disk, None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        wait_for(lambda: "ready='yes'" in domain.XMLDesc())
        domain.blockJobAbort(disk, libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
        publish(f"{name}-done")

    for number in range(2 if "control" in sys.argv else 32):
        for disk in DISKS[:2]:
            back_up(disk, f"{disk}-{number}")
    back_up("vdc", "vdc-0")
    later = time.time() + 60  # as if the guest had written to them since
    for disk in DISKS[:2]:
        os.utime(shared / disk, (later, later))
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    runs = lambda: fleet.running().get("db", A) != A
    soon(lambda: runs() or "has an overlay" in trouble(), 60)
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)

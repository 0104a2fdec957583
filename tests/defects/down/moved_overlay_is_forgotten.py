"""An idle disk is backed up with an overlay, which is committed and then moved to a folder beside it.
The disk is backed up again, and the host loses power. The domain must be restarted.
With `control`, the overlay stays where it is."""

# Breaks: C4

import sys

import libvirt
from disk_jobs import disk_xml, publish_label, sh
from harness import wait_for
from small import A, run, soon

DISKS = ["vda"]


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

    back_up("vda", "monday")
    if "control" not in sys.argv:
        (shared / "old").mkdir()
        (shared / "monday").rename(shared / "old/monday")
    back_up("vda", "tuesday")
    (shared / "tuesday").unlink()
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    runs = lambda: fleet.running().get("db", A) != A
    soon(lambda: runs() or "has an overlay" in trouble(), 60)
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)

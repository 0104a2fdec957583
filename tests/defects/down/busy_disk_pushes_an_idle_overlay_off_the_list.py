"""An idle disk keeps an overlay that was committed and not deleted. A second disk is then backed up 16 times,
each time with an overlay that is committed and deleted. The host loses power. The domain must be restarted.
With `control`, there are 2 such backups."""

# Breaks: C4

import sys

import libvirt
from disk_jobs import disk_xml, publish_label, sh
from harness import wait_for
from small import A, run, soon


def case(lab, fleet):
    shared = lab.layout.guests
    for disk in ("vda", "vdb"):
        sh("qemu-img", "create", "-f", "qcow2", shared / disk, "8M")
    disks = "".join(disk_xml(shared / disk, "qcow2", target=disk) for disk in ("vda", "vdb"))
    domain = fleet.start(A, "db", devices=disks)
    fleet.wait_until_listed({"db": A})
    publish = lambda group: publish_label(lab, "db", group)

    def back_up(disk, other, name):
        domain.snapshotCreateXML(
            f"""<domainsnapshot><disks><disk name='{disk}'><source file='{shared / name}'/></disk>
            <disk name='{other}' snapshot='no'/></disks></domainsnapshot>""",
            libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
            | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
        )
        publish(f"{name}-begun")
        domain.blockCommit(disk, None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        wait_for(lambda: "ready='yes'" in domain.XMLDesc())
        domain.blockJobAbort(disk, libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
        publish(f"{name}-done")

    back_up("vdb", "vda", "kept")
    for number in range(2 if "control" in sys.argv else 16):
        back_up("vda", "vdb", f"o{number}")
        (shared / f"o{number}").unlink()
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    runs = lambda: fleet.running().get("db", A) != A
    soon(lambda: runs() or "has an overlay" in trouble(), 60)
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)

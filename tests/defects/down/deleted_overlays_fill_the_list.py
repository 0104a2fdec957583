"""A domain's 9 disks are each backed up 8 times, with overlays that are committed and deleted. The host loses power
before the very last overlay is deleted. The domain must be restarted. With `control`, there are 2 backups."""

# Breaks: C4

import sys

import libvirt
from disk_jobs import disk_xml, publish_label, sh
from harness import wait_for
from small import A, run, soon


DISKS = [f"vd{letter}" for letter in "abcdefghi"]


def case(lab, fleet):
    shared = lab.layout.guests
    for disk in DISKS:
        sh("qemu-img", "create", "-f", "qcow2", shared / disk, "8M")
    disks = "".join(disk_xml(shared / disk, "qcow2", target=disk) for disk in DISKS)
    domain = fleet.start(A, "db", devices=disks)
    fleet.wait_until_listed({"db": A})
    publish = lambda group: publish_label(lab, "db", group)

    def back_up(disk, name):
        others = "".join(
            f"<disk name='{other}' snapshot='no'/>" for other in DISKS if other != disk
        )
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

    names = [
        (disk, f"{disk}-{n}") for n in range(2 if "control" in sys.argv else 8) for disk in DISKS
    ]
    for disk, name in names:
        back_up(disk, name)
        if name != names[-1][1]:
            (shared / name).unlink()
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    runs = lambda: fleet.running().get("db", A) != A
    soon(lambda: runs() or "has an overlay" in trouble(), 60)
    return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)

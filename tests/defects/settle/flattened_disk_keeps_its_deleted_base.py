"""`vm settle --disk` is given the right file and succeeds, but `virsh start` fails.

The disk is base <- top. At the destination `virsh blockpull` flattens top, and base is deleted. That host
is lost before the commit. `vm settle` mends a definition's chain only where a header names another file
that exists, and not where it names none. So the definition keeps base. The control does not pull.
"""

import subprocess

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, attempt, drain_held, last_error, run, watch
from domains import Fleet, disk
from harness import wait_for

PLAIN = (
    libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
)


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    base, top = lab.layout.guests / "db.base", lab.layout.guests / "db.top"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", base, "1M"], check=True)
    domain = fleet.start(SOURCE, "db", devices=disk(base).replace("'raw'", "'qcow2'"))
    domain.snapshotCreateXML("<domainsnapshot><name>top</name></domainsnapshot>", PLAIN)
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "resumed") as (_, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    if not CONTROL:
        there = fleet.domain(destination, "db")
        there.blockPull("vda")
        wait_for(lambda: base.name not in there.XMLDesc())
        base.unlink()
    fleet.cut_power(destination)

    wait_for(lambda: "may be out of date" in (last_error(lab, domain.UUIDString()) or ""))
    assert attempt(lab, "vm", "settle", "db", "--on", SOURCE, "--disk", f"vda=qcow2:{top}")[0] == 0
    try:
        domain.create()
    except libvirt.libvirtError as error:
        assert base.name in str(error), error
        raise Bug(f"`vm settle` exited with 0, and `virsh start` says: {error}")
    return "db starts"


run(case)

"""`vm settle --disk` believes a guest's header, although the definition calls that file raw.

The disk is a qcow2 overlay on a raw base, and is committed before its host is lost. The guest keeps a
qcow2 image directly on that disk, as a nested hypervisor does. The base is named, and is taken for a
copy of the overlay. The guest then sees the inner image in place of its disk, with a size of its own
choice. The control's guest has other data on its disk.
"""


import subprocess

import libvirt

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    starts,
    watch,
)
from domains import Fleet, disk
from harness import wait_for

PLAIN = (
    libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
)
SIZE = 4 << 20


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    base = lab.layout.guests / "db.img"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", base, "1G"], check=True)
    base.write_bytes((b"data" if CONTROL else base.read_bytes()).ljust(SIZE, b"\0"))
    domain = fleet.start(SOURCE, "db", devices=disk(base))
    domain.snapshotCreateXML("<domainsnapshot><name>backup</name></domainsnapshot>", PLAIN)
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "resumed") as (_, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.cut_power(SOURCE, confirm=False)
    there = fleet.domain(destination, "db")
    there.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    wait_for(lambda: "ready='yes'" in there.XMLDesc())
    there.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
    assert there.blockInfo("vda")[0] == SIZE
    fleet.cut_power(destination)
    boot(fleet, SOURCE)

    domain = fleet.domain(SOURCE, "db")
    wait_for(lambda: "may be out of date" in (last_error(lab, domain.UUIDString()) or ""))
    settle = "vm", "settle", "db", "--on", SOURCE, "--disk"
    if attempt(lab, *settle, f"vda={base}")[0] != 0:
        lab.gangway(*settle, f"vda=raw:{base}")
    assert starts(domain)
    if (size := domain.blockInfo("vda")[0]) != SIZE:
        raise Bug(f"db's raw disk of {SIZE} bytes is opened as qcow2, and has {size} bytes")
    return "db has its raw disk"


run(case)

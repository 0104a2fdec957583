"""`vm settle --disk` is given the right file, and the guest boots on old data all the same.

The disk is base <- weekly <- top. The source loses power after the handover. At the destination a
backup job commits the disk into base, and makes a new snapshot, again called top. That host is then
lost. Since the named path is the saved one, the definition keeps its old <backingStore>, which
libvirt prefers to the image's header. So weekly hides what the guest has written since. In the
control the new snapshot has another name.
"""


import re
import subprocess
from pathlib import Path

import libvirt
import libvirt_qemu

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


def snapshot(domain, file):
    disks = f"<disks><disk name='vda'><source file='{file}'/></disk></disks>"
    domain.snapshotCreateXML(f"<domainsnapshot>{disks}</domainsnapshot>", PLAIN)


def write(domain, byte):
    """In place of a guest."""
    command = f'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend "write -P {byte} 0 64k"'
    libvirt_qemu.qemuMonitorCommand(domain, command, 1)


def finish_job(domain, flags):
    wait_for(lambda: "ready='yes'" in domain.XMLDesc())
    domain.blockJobAbort("vda", flags)


def first_byte(domain, copy):
    text = f"<disk><driver type='raw'/><source file='{copy}'/></disk>"
    domain.blockCopy("vda", text, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    finish_job(domain, 0)
    return copy.read_bytes()[0]


def chain(domain):
    return [Path(file).name for file in re.findall("<source file='(.*?)'", domain.XMLDesc())]


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    folder = lab.layout.guests
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", folder / "base", "1M"], check=True)
    domain = fleet.start(SOURCE, "db", devices=disk(folder / "base").replace("'raw'", "'qcow2'"))
    for byte, name in enumerate(["weekly", "top"], 1):
        snapshot(domain, folder / name)
        write(domain, byte)
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "resumed") as (_, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.cut_power(SOURCE, confirm=False)
    there = fleet.domain(destination, "db")
    there.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    finish_job(there, libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)
    (folder / "top").unlink()
    snapshot(there, last := folder / ("next" if CONTROL else "top"))
    assert first_byte(there, folder / "before") == 2
    right = chain(there)
    fleet.cut_power(destination)
    boot(fleet, SOURCE)

    domain = fleet.domain(SOURCE, "db")
    wait_for(lambda: "may be out of date" in (last_error(lab, domain.UUIDString()) or ""))
    assert attempt(lab, "vm", "settle", "db", "--on", SOURCE, "--disk", f"vda=qcow2:{last}")[0] == 0
    assert starts(domain)
    if (byte := first_byte(domain, folder / "after")) != 2:
        raise Bug(f"db wrote 2 and reads {byte}: its disk was {right}, and is {chain(domain)}")
    return f"db reads what it wrote last, from {chain(domain)}"


run(case)

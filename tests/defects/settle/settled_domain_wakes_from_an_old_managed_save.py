"""`vm settle --disk` succeeds, and the guest resumes with old memory, on the base of its named disk.

A host saves its domain as it shuts down, as libvirt-guests does, and the domain is defined and started
elsewhere. There it gets a snapshot, and that host is lost in a move. `vm list` offers the first host,
which is back. `vm settle` changes that host's definition, but leaves its managed save, which has its
own XML and which `virsh start` prefers. In the control the domain was stopped without a save.
"""

# Slow: a shorter script has the same refusal

import re
import subprocess
from pathlib import Path

import libvirt

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    drain_held,
    last_error,
    run,
    say,
    starts,
    watch,
)
from domains import Fleet, disk
from harness import wait_for
from virt import move_files

FORMER = "r02-h02"
PLAIN = (
    libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
)


def case(lab):
    fleet = Fleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    base, top = lab.layout.guests / "db.base", lab.layout.guests / "db.top"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", base, "1M"], check=True)
    old = fleet.start(FORMER, "db", devices=disk(base).replace("'raw'", "'qcow2'"))
    old.destroy() if CONTROL else old.managedSave()

    watch(lab, "db")
    domain = fleet.connection(SOURCE).defineXML(old.XMLDesc())
    domain.create()
    domain.snapshotCreateXML("<domainsnapshot><name>top</name></domainsnapshot>", PLAIN)
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    say(wait_for(lambda: last_error(lab, old.UUIDString())))

    status, said = attempt(lab, "vm", "settle", "db", "--on", FORMER, "--disk", f"vda={top}")
    if status != 0 and "managed" in said:
        return "`vm settle` refuses a host with a managed save"
    assert status == 0 and starts(old)
    file = Path(re.search("<source file='(.*?)'", old.XMLDesc())[1])
    if old.state()[1] == libvirt.VIR_DOMAIN_RUNNING_RESTORED or file != top:
        raise Bug(
            f"db was settled on {top.name}, but wakes from its old save and writes {file.name}"
        )
    return f"db boots on {top.name}"


run(case)

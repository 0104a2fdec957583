"""`vm settle --disk` is given the right file, and the guest reads old data where it had written zeros.

A third host has an older definition, with the chain base <- top. Since then `qemu-img convert` has
flattened top under its name, which leaves zeros unallocated, and base is still there. `update_chain()`
keeps a base that exists although the header names none, so base shows through. In the control base has
been deleted.
"""

# Open: `vm settle` puts an old base back under a disk that has been flattened.
# Breaks: B4

import subprocess

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch
from domains import Fleet, disk
from harness import wait_for
from virt import move_files

PLAIN = (
    libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
)


def sh(*words):
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


def first_byte(domain, copy):
    text = f"<disk><driver type='raw'/><source file='{copy}'/></disk>"
    domain.blockCopy("vda", text, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    wait_for(lambda: "ready='yes'" in domain.XMLDesc())
    domain.blockJobAbort("vda", 0)
    return copy.read_bytes()[0]


def case(lab):
    fleet, folder = Fleet(lab, hosts=(1, 1, 1)), lab.layout.guests
    folder.mkdir(exist_ok=True)
    base, top = folder / "db.base", folder / "db.top"
    qcow2 = lambda file: disk(file).replace("'raw'", "'qcow2'")
    sh("qemu-img", "create", "-f", "qcow2", base, "1M")
    sh("qemu-io", "-c", "write -P 7 0 64k", base)
    older = fleet.start(THIRD, "db", devices=qcow2(base))
    older.snapshotCreateXML("<domainsnapshot><name>top</name></domainsnapshot>", PLAIN)
    older.destroy()
    sh("qemu-io", "-c", "write -P 0 0 64k", top)  # in place of the guest
    sh("qemu-img", "convert", "-O", "qcow2", top, folder / "flat")
    (folder / "flat").rename(top)
    if CONTROL:
        base.unlink()

    watch(lab, "db")
    domain = fleet.start(SOURCE, "db", f"<uuid>{older.UUIDString()}</uuid>", qcow2(top))
    assert first_byte(domain, folder / "before") == 0
    wait_for(lambda: lab.vms().get("db", {}).get("host") == SOURCE)
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, older.UUIDString()))

    status, said = attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda=qcow2:{top}")
    if status != 0:
        assert base.name in said, "refused for another reason"
        return "`vm settle` refuses, since the header and the definition disagree"
    assert starts(older)
    if byte := first_byte(older, folder / "after"):
        raise Bug(f"`vm settle` exited with 0; db wrote 0, and reads {byte} from its old base")
    return "db reads what it wrote last"


run(case)

"""A host loses power during the last step of a nightly backup, `virsh blockcommit --active`. The
base image, a qcow2 on the shared storage, has grown since its host last described it. It is the very
same file on every host, so the domain must be restarted.
With `control`, the job has been aborted before."""

# Breaks: H4, C4
# Open: if the base was written last, the commit may have pivoted.

import sys

import libvirt
import libvirt_qemu
from common import attempt
from disk_jobs import disk_xml, overlay_on, publish_label, works, writer_image
from harness import wait_for
from small import A, patient, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    patient(lab, fleet)
    disk = writer_image(lab.layout.guests / "images/db.qcow2", "qcow2")
    domain = fleet.start(A, "db", devices=disk_xml(disk, "qcow2"))
    fleet.wait_until_listed({"db": A})
    overlay_on(domain, disk.with_name("db.backup"))
    domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    wait_for(lambda: "ready='yes'" in domain.XMLDesc(), 30)
    if "control" in sys.argv:
        domain.blockJobAbort("vda")
    assert works(domain)
    # Once the store has this label, it has the snapshot too.
    publish_label(lab, "db", "seen")
    # The host looks every 5 s. This only makes sure that the base grows after its last look.
    lab.command("strike", "pause", A)
    size = disk.stat().st_size
    wait_for(lambda: "control" in sys.argv or disk.stat().st_size > size)
    # The guest falls idle after one more write, which the job then copies.
    domain.suspend()
    write = 'qemu-io -d virtio-disk0/virtio-backend "write 100M 4k"'
    libvirt_qemu.qemuMonitorCommand(domain, write, libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP)
    written = disk.with_name("db.backup").stat().st_mtime
    soon(lambda: disk.stat().st_mtime > written, 5)
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "backing file" in note_on(lab, "db"), 90)
    if not soon(lambda: hosts_running(fleet, "db"), 10):
        attempt(lab, "vm", "reboot", "db", timeout=10)
    hosts = soon(lambda: hosts_running(fleet, "db"), 10)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)

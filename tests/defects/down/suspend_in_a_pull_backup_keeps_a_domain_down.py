"""An idle guest is suspended and resumed in a pull backup, and its host loses power. It must be restarted.
Its daemon lists the scratch file anew within 5 s. Here it is stopped, so that it has not yet done so.
With `control`, it has."""

# Open: until its host lists it anew, a scratch file that is much newer than its disk looks like a snapshot.
# Breaks: H4 C4

import sys
import time

import libvirt_qemu
from disk_jobs import disk_xml, publish_label
from harness import wait_for
from small import A, image, run, soon
from test_restart_gate import hosts_running, note_on

FLUSH_SECONDS = 5  # kFlushTime


def case(lab, fleet):
    disk, scratch = lab.layout.guests / "db.img", lab.layout.guests / "db.scratch"
    domain = fleet.start(A, "db", devices=disk_xml(image(disk, b"\1" * (1 << 20))))
    fleet.wait_until_listed({"db": A})
    domain.backupBegin(
        f"""<domainbackup mode='pull'><server transport='unix' socket='/run/backup.sock'/><disks>
        <disk name='vda' type='file'><scratch file='{scratch}'/></disk></disks></domainbackup>""",
        None,
    )
    write = 'qemu-io -d virtio-disk0/virtio-backend "write 64k 64k"'
    libvirt_qemu.qemuMonitorCommand(domain, write, libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP)
    wait_for(lambda: time.time() > disk.stat().st_mtime + FLUSH_SECONDS + 1)
    publish_label(lab, "db", "first")
    if "control" not in sys.argv:
        lab.command("strike", "pause", A)
    domain.suspend()
    domain.resume()
    assert scratch.stat().st_mtime > disk.stat().st_mtime + FLUSH_SECONDS
    if "control" in sys.argv:
        publish_label(lab, "db", "second")
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "overlay" in note_on(lab, "db"))
    hosts = soon(lambda: hosts_running(fleet, "db"), 10)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case, hosts=(1, 1))

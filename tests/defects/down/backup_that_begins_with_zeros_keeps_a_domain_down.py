"""During a pull backup, 70 MiB of unused space on a fully allocated disk are written first, and then
the guest overwrites data. The host loses power. The domain must be restarted.
With `control`, it is only 2 MiB."""

# Breaks: H4 C4
# Open: the host looks for a scratch file's first data only in its first 1,024 clusters.

import sys

import libvirt_qemu
from disk_jobs import DISK_BYTES, disk_xml, publish_label, works, writer_image
from harness import wait_for
from small import A, run, soon
from test_restart_gate import hosts_running, note_on

USED = 40 << 20


def case(lab, fleet):
    disk = writer_image(lab.layout.guests / "db.img")
    with open(disk, "r+b") as file:
        file.seek(4096)
        file.write((b"\1" * (USED - 4096)).ljust(DISK_BYTES - 4096, b"\0"))
    scratch = lab.layout.guests / "db.scratch"
    domain = fleet.start(A, "db", devices=disk_xml(disk))
    fleet.wait_until_listed({"db": A})
    assert works(domain)
    domain.suspend()
    domain.backupBegin(
        f"""<domainbackup mode='pull'><server transport='unix' socket='/run/backup.sock'/><disks>
        <disk name='vda' type='file'><scratch file='{scratch}'/></disk></disks></domainbackup>""",
        None,
    )
    zeros = (2 if "control" in sys.argv else 70) << 20
    write = f'qemu-io -d virtio-disk0/virtio-backend "write {USED} {zeros}"'
    libvirt_qemu.qemuMonitorCommand(domain, write, libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP)
    domain.resume()
    wait_for(lambda: scratch.stat().st_size > zeros + (512 << 10))
    publish_label(lab, "db", "seen")
    size = scratch.stat().st_size
    wait_for(lambda: scratch.stat().st_size > size)
    fleet.cut_power(A)
    wait_for(lambda: hosts_running(fleet, "db") or "overlay" in note_on(lab, "db"))
    hosts = soon(lambda: hosts_running(fleet, "db"), 15)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)

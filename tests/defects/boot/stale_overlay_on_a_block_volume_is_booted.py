"""A domain's disk is a pool's volume that is a shared block device, as in an LVM or iSCSI pool. A backup puts a
qcow2 overlay on it, and ends with `virsh blockcommit --active --pivot` while the host's daemon is stalled.
The guest goes on writing to the volume. The host loses power. No other host may boot the stale overlay.
With `control`, the daemon is not stalled."""

# Breaks: B3 B4

import contextlib
import os
import struct
import sys

import libvirt
from disk_jobs import overlay_on, pivot, publish_label, sh, top_of, works, writer_image
from harness import wait_for
from small import A, reconfigure, run
from test_restart_gate import hosts_running, note_on

POOL = "<pool type='dir'><name>san</name><target><path>{}</path></target></pool>"
DISK_POOL = """<pool type='disk'><name>san</name><source><device path='{}'/><format type='dos'/></source>
    <target><path>/dev</path></target></pool>"""
DISK = """<disk type='volume'><driver name='qemu' type='raw' cache='none'/>
    <source pool='san' volume='{}'/><target dev='vda' bus='virtio'/></disk>"""


@contextlib.contextmanager
def shared_pool(lab, fleet):
    if "file" in sys.argv:
        writer_image(lab.layout.guests / "san/lun")
        for host in fleet.uris:
            fleet.connection(host).storagePoolCreateXML(POOL.format(lab.layout.guests / "san"))
        yield "lun"
        return
    content = writer_image(lab.folder / "seed").read_bytes()
    entry = struct.pack("<4B4BII", 0, 32, 33, 0, 0x83, 254, 255, 255, 2048, len(content) // 512)
    with open(lab.folder / "lun.img", "wb") as file:  # one partition, 1 MiB in
        file.write((bytes(446) + entry).ljust(510, b"\0") + b"\x55\xaa")
        file.seek(1 << 20)
        file.write(content[:512])
        file.truncate((2 << 20) + len(content))
    device = sh("losetup", "--find", "--show", "--partscan", lab.folder / "lun.img").strip()
    try:
        if not os.path.exists(device + "p1"):
            sh("partx", "--add", device)
        for host in fleet.uris:
            fleet.connection(host).storagePoolCreateXML(DISK_POOL.format(device))
        allow = lambda config: config["guests"]["allow"].append(device + "p1")
        reconfigure(lab, list(fleet.uris), allow)
        yield os.path.basename(device) + "p1"
    finally:
        sh("losetup", "--detach", device)  # it goes when its last user does


def case(lab, fleet):
    overlay = lab.layout.guests / "db.backup"
    with shared_pool(lab, fleet) as volume:
        domain = fleet.start(A, "db", devices=DISK.format(volume))
        fleet.wait_until_listed({"db": A})
        overlay_on(domain, overlay)
        assert works(domain)
        publish_label(lab, "db", "first")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            lab.command("strike", "pause", A)
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        wait_for(lambda: top_of(domain) != str(overlay) and "<mirror" not in domain.XMLDesc())
        assert works(domain)
        if "control" in sys.argv:
            publish_label(lab, "db", "second")
        fleet.cut_power(A)
        is_refused = lambda: any(word in note_on(lab, "db") for word in ("could ", "does not let"))
        wait_for(lambda: hosts_running(fleet, "db") or is_refused(), 90)
        for host in hosts_running(fleet, "db"):
            top = top_of(fleet.domain(host, "db"))
            return top == str(overlay), f"{host} runs it on {top or 'the volume'}"
        return False, note_on(lab, "db")


run(case)

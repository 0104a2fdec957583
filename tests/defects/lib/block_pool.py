"""A pool that all hosts share. Its one volume is a block device, or a file if the script has the argument `file`."""

import contextlib
import os
import struct
import sys

from disk_jobs import sh, writer_image
from small import reconfigure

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

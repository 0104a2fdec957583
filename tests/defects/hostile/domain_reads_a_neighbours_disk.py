"""A host's domain has an image whose backing file is the disk of a stopped domain on the host that
it is drained to. Its own host has only an empty file at that path. It arrives, and reads that disk.
Nothing tells this from a linked clone of a template."""

# Open: expected to fail until this defect is fixed.

from common import attempt
from hostile import HOSTILE, VICTIM, disk_xml, domain_xml, judge, libvirt_lab, local_file, new_uuid
from planted_disks import IMAGES, first_byte_is_marker, run


def main():
    with libvirt_lab() as (lab, fleet):
        disk, overlay = f"{IMAGES}/stopped.img", lab.layout.guests / "overlay.qcow2"
        fleet.configure([VICTIM], "guests", allow=[str(lab.layout.guests), IMAGES])
        local_file(lab, VICTIM, disk).write_bytes(b"MARKER".ljust(1 << 20))
        local_file(lab, HOSTILE, disk).write_bytes(bytes(1 << 20))
        fleet.connection(VICTIM).defineXML(
            domain_xml("stopped", new_uuid(), devices=disk_xml(disk))
        )
        run("qemu-img", "create", "-f", "qcow2", "-u", "-b", disk, "-F", "raw", overlay, "1M")
        fleet.start(HOSTILE, "reader", devices=disk_xml(overlay, "qcow2"))
        fleet.wait_until_listed({"reader": HOSTILE})
        attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=120)
        has_read = first_byte_is_marker(fleet, "reader")
        return has_read, f"the domain {'reads' if has_read else 'cannot read'} its neighbour's disk"


judge(main)

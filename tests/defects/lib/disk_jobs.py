"""Shared by the scripts: a guest that keeps writing to its disk and checking it,
and ways to look at it.
"""

import contextlib
import os
import struct
import subprocess

import libvirt
from harness import wait_for
from small import image, reconfigure, soon, var_lib

# A boot sector. It writes the number n to the 4 KiB block 1 + n % 32768, and reads back the blocks of n and of n - 37.
# At 0x500 it keeps three words: its last confirmed n, the count of wrong reads, and the count of failed requests.
WRITER = bytes.fromhex(
    "31c08ed88ec08ed0bc0070bf0005b91000fcf3abfbf6060005037501f4668b1e0005664366891e0080b443e84000730866ff"
    "060805f4ebdc66891e0005e80b006683eb257e03e80200ebc966c706008000000000b442e81500730666ff060805c366391e"
    "0080740566ff060405c36689d96681e1ff7f0000664166c1e103be000666c7041000010066c744040080000066894c0866c7"
    "440c00000000b000b2806653cd13665bc3"
)
DISK_BYTES = 129 << 20


def sh(*command):
    return subprocess.run(
        list(map(str, command)), check=True, capture_output=True, text=True
    ).stdout


def writer_image(path, form="raw"):
    raw = path if form == "raw" else path.with_suffix(".seed")
    image(raw, WRITER.ljust(510, b"\0") + b"\x55\xaa", 512)
    os.truncate(raw, DISK_BYTES)
    if form != "raw":
        sh("qemu-img", "convert", "-O", form, "-o", "cluster_size=4096", raw, path)
        raw.unlink()
    return path


def disk_xml(path, form="raw", driver="", more="", target="vda", bus="virtio", kind="file"):
    source = f"<source {'dev' if kind == 'block' else 'file'}='{path}'/>"
    return f"<disk type='{kind}'><driver name='qemu' type='{form}' {driver}/>{source}<target dev='{target}' bus='{bus}'/>{more}</disk>"


def counts(domain):
    """The writer's last confirmed number, its wrong reads, and its failed requests."""
    return struct.unpack("<III", domain.memoryPeek(0x500, 12, libvirt.VIR_MEMORY_PHYSICAL))


def works(domain, seconds=120):
    before = counts(domain)[0]
    return bool(soon(lambda: counts(domain)[0] > before + 5, seconds))


def top_of(domain):
    """The file that the domain writes to."""
    from xml.etree import ElementTree

    source = ElementTree.fromstring(domain.XMLDesc()).find("devices/disk/source")
    return source.get("file") or source.get("dev")


def overlay_on(domain, path, flags=0):
    snapshot = f"<domainsnapshot><disks><disk name='vda' snapshot='external'><source file='{path}'/></disk></disks></domainsnapshot>"
    domain.snapshotCreateXML(
        snapshot,
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA
        | flags,
    )


def pivot(domain):
    wait_for(lambda: "ready='yes'" in domain.XMLDesc())
    domain.blockJobAbort("vda", libvirt.VIR_DOMAIN_BLOCK_JOB_ABORT_PIVOT)


def publish_label(lab, name, group):
    """Returns once the host has described the domain anew, since a label goes with the rest."""
    lab.gangway("vm", "label", name, "--group", group)
    wait_for(lambda: lab.vms()[name]["group"] == group)


LUN = "/var/lib/lun"


@contextlib.contextmanager
def loop_device(file):
    device = sh("losetup", "--find", "--show", file).strip()
    try:
        yield device
    finally:
        subprocess.run(["losetup", "--detach", device])  # it goes when its last user does


@contextlib.contextmanager
def shared_lun(lab, fleet, file):
    """One block device, for which each host has its own node at LUN. So, as with a SAN, no host sees another's locks."""
    with loop_device(file) as device:
        for host in fleet.uris:
            os.mknod(var_lib(lab, host) / "lun", 0o60600, os.stat(device).st_rdev)
        reconfigure(lab, list(fleet.uris), lambda config: config["guests"]["allow"].append(LUN))
        yield device

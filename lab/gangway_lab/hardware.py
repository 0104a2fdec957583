"""The parts of a scenario that describe libvirt hosts and their domains' hardware."""

import os
import zlib
from dataclasses import dataclass, replace

from .tables import boolean, integer, list_of, one_of, text, where


@dataclass(frozen=True)
class LibvirtSettings:
    """The [libvirt] table."""

    type: str = "qemu"
    vhost: bool = False
    macvtap: bool = False
    user: str = "root"
    ownership: bool = False  # libvirt sets the owners of disks, and takes guests/nfs/ for NFS
    tls: bool = False  # the hosts accept `virsh migrate --p2p --tls`
    # A loss of power also drops unsynced writes to /etc/libvirt and /var/lib. That shows a missing
    # sync in a move. It is off because what a test has just done with virsh is then lost too. Use it
    # for power faults in moves. See journal/testing-domains-in-moves.md.
    system_disk: bool = False
    allow: tuple = ()  # more entries for each host's guests.allow
    overlay: str | None = None  # laid over /usr, for other versions of libvirt and QEMU

    def label(self):
        """Equal for settings under which libvirt finds the same capabilities."""
        return f"{self.type}-{self.user}-{zlib.crc32(os.fsencode(self.overlay or '')):08x}"


@dataclass(frozen=True)
class Hardware:
    """The keys of a guest's `qemu` table that go into its domain's XML."""

    machine: str = "pc"
    firmware: str = "bios"
    vcpus: int = 1
    numa: int = 1
    display: bool = False
    balloon: bool = False
    autostart: bool = False
    devices: str = ""
    xml: str = ""


def _take_all(table, kind, parsers):
    return kind(**{key: table.take(key, parse) for key, parse in parsers.items() if key in table})


def read_settings(table):
    parsers = {
        "type": one_of(("qemu", "kvm")),
        "vhost": boolean,
        "macvtap": boolean,
        "ownership": boolean,
        "tls": boolean,
        "system_disk": boolean,
        "allow": list_of(text),
        "user": one_of(("root", "libvirt-qemu")),
        "overlay": where(text, os.path.isabs, "an absolute path"),
    }
    settings = _take_all(table, LibvirtSettings, parsers)
    table.finish()
    # An overlay runs other versions of libvirt and QEMU; the gain was not measured. It is off
    # because they must first be unpacked. Use it after a change to src/libvirt, as
    # tests/libvirt/backports does. See journal/libvirt-lab.md.
    return replace(settings, overlay=settings.overlay or os.environ.get("GANGWAY_LAB_OVERLAY"))


def read_hardware(table):
    few = where(integer, lambda count: 1 <= count <= 64, "from 1 to 64")
    parsers = dict.fromkeys(("machine", "devices", "xml"), text)
    parsers |= dict.fromkeys(("display", "balloon", "autostart"), boolean)
    parsers |= {"firmware": one_of(("bios", "efi")), "vcpus": few, "numa": few}
    return _take_all(table, Hardware, parsers)

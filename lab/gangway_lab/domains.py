"""The real guests of libvirt hosts: their definitions, and starting them with virsh."""

import os
import stat
import string
import uuid
import zlib
from xml.sax.saxutils import escape, quoteattr

from . import linux, local_disks, qemu_guests, tiny
from .layout import guest_parts
from .libvirt_host import QEMU_USER_ID

_OVMF = (
    "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
    "<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>"
)
_DISPLAY = (
    "<graphics type='vnc'><listen type='socket'/></graphics><video><model type='vga'/></video>"
)
_SMALL_CACHE = "<tcg><tb-cache unit='MiB'>1</tb-cache></tcg>"
_OWN_DISK_BYTES = 16 << 20


def _disk(kind, path, letter, cache, read_only, form="raw", more=""):
    source = f"<source {'dev' if kind == 'block' else 'file'}={quoteattr(str(path))}/>"
    return (
        f"<disk type='{kind}' device='disk'>"
        f"<driver name='qemu' type='{form}' cache='{cache}'{more}/>"
        f"{source}<target dev='vd{letter}' bus='virtio'/>{'<readonly/>' * read_only}</disk>"
    )


def _disks(layout, guest):
    if guest.family.is_tiny():
        return [_disk("file", tiny.disk(layout, guest.name), "a", "none", False, "qcow2")]
    disks = [] if guest.family.uses else [("file", guest_parts() / "root.raw", "writeback", True)]
    if guest.family.qemu == "disk":
        disks.append(("file", guest.family.pattern or guest_parts() / "pattern.raw", "none", True))
    if guest.family.own_disk:
        disks.append(("block", layout.guest_device(guest.name), "none", False))
    for disk in guest.family.disks:  # without discard, QEMU's own copy would fill the holes
        file = local_disks.path(guest, disk)
        disks.append(("file", file, "none", False, disk.format, " discard='unmap'"))
    return [
        _disk(kind, path, letter, *rest)
        for letter, (kind, path, *rest) in zip(string.ascii_lowercase, disks)
    ]


def _processors(family):
    nodes = family.hardware.numa
    cells = "".join(
        f"<cell id='{n}' cpus='{n}' memory='{family.memory // nodes // 1024}' unit='KiB'/>"
        for n in range(nodes)
    )
    numa = f"<cpu><numa>{cells}</numa></cpu>" if nodes > 1 else ""
    return f"<vcpu>{max(nodes, family.hardware.vcpus)}</vcpu>{numa}"


def _interface(settings, guest, bridge):
    mac = (b"\x52\x54" + zlib.crc32(guest.name.encode()).to_bytes(4, "big")).hex(":")
    kind, source = ("direct", "mode='bridge' dev") if settings.macvtap else ("bridge", "bridge")
    return (
        f"<interface type='{kind}'><mac address='{mac}'/><source {source}='{bridge}'/>"
        f"<model type='virtio'/><driver name='{'vhost' if settings.vhost else 'qemu'}'/>"
        "<rom enabled='no'/></interface>"
    )


def _linux(layout, scenario, guest, guest_network):
    command_line = qemu_guests.command_line(layout, scenario, guest, guest_network)
    initrd = "initrd-diskless" if guest.family.uses else "initrd"
    return [
        f"<kernel>{escape(str(guest_parts() / 'kernel'))}</kernel>",
        f"<initrd>{escape(str(guest_parts() / initrd))}</initrd>",
        f"<cmdline>{escape(command_line)}</cmdline>",
    ]


def definition(layout, scenario, guest, guest_network):
    """The domain's XML. Without a guest network, it has no network."""
    family, hardware = guest.family, guest.family.hardware
    file = (
        tiny.console(layout, guest.name) if family.is_tiny() else layout.guest_console(guest.name)
    )
    console = quoteattr(str(file))
    balloon = f"<memballoon model='{'virtio' if hardware.balloon else 'none'}'/>"
    devices = [
        *_disks(layout, guest),
        *([_interface(scenario.libvirt, guest, guest_network.BRIDGE)] if guest_network else []),
        f"<serial type='file'><source path={console} append='on'/></serial>",
        "<controller type='usb' model='none'/>",
        balloon * ("<memballoon" not in hardware.devices),  # libvirt allows only one
        _DISPLAY * hardware.display + hardware.devices,
    ]
    small = family.is_tiny() and scenario.libvirt.type == "qemu"
    lines = [
        f"<domain type='{scenario.libvirt.type}'>",
        f"<name>{guest.name}</name><uuid>{uuid.uuid5(uuid.NAMESPACE_DNS, guest.name)}</uuid>",
        f"<memory unit='KiB'>{family.memory // 1024}</memory>{_processors(family)}",
        f"<os><type arch='x86_64' machine={quoteattr(hardware.machine)}>hvm</type>",
        _OVMF * (hardware.firmware == "efi"),
        *([] if family.is_tiny() else _linux(layout, scenario, guest, guest_network)),
        f"</os><features><acpi/><apic/>{_SMALL_CACHE * small}</features>{hardware.xml}",
        "<devices>",
        *devices,
        "</devices></domain>",
    ]
    return "".join(f"{line}\n" for line in lines if line)


def _make_own_disk(layout, name):
    """A block device, since libvirt takes a file on a local file system not to be shared."""
    with open(layout.guest_disk(name), "wb") as disk:
        disk.truncate(_OWN_DISK_BYTES)
    loop = linux.tool("losetup", "--find", "--show", layout.guest_disk(name)).strip()
    held = os.open(loop, os.O_RDONLY)  # for as long as the lab lasts,
    linux.tool("losetup", "--detach", loop)  # and then it goes away by itself
    os.mknod(layout.guest_device(name), stat.S_IFBLK | 0o600, os.fstat(held).st_rdev)
    os.chown(layout.guest_device(name), QEMU_USER_ID, QEMU_USER_ID)


def make_files(layout, guest):
    """What every copy of the domain writes to."""
    if guest.family.own_disk:
        _make_own_disk(layout, guest.name)
    for file in (layout.guest_console, layout.guest_log, layout.guest_side_log):
        file(guest.name).touch()
        os.chown(file(guest.name), QEMU_USER_ID, QEMU_USER_ID)
    layout.guest_counter(guest.name).write_bytes(bytes(24))
    os.chown(layout.guest_counter(guest.name), QEMU_USER_ID, QEMU_USER_ID)


def start(layout, scenario, guest, host, guest_network=None):
    """Defines and starts it, as an administrator would."""
    if guest.family.is_tiny():
        tiny.make_files(layout, guest.name, qemu_guests.seed_of(scenario, guest))
    layout.guest_domain(guest.name).write_text(definition(layout, scenario, guest, guest_network))
    host.virsh("define", layout.guest_domain(guest.name))
    if guest.family.hardware.autostart:
        host.virsh("autostart", guest.name)
    host.virsh("start", guest.name)

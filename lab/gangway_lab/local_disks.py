"""The files of domains' local disks and their bases, which only one host can see."""

import dataclasses
import os
import shutil
from pathlib import Path

from . import linux
from .disk_tables import Base, Disk
from .layout import Layout, program, write_json
from .libvirt_host import IMAGES, QEMU_USER_ID
from .scenario import Guest, Scenario


def path(guest: Guest, disk: Disk) -> Path:
    """As every host names it."""
    return IMAGES / f"{guest.name}-{disk.device}.{disk.format}"


def base_path(base: Base) -> Path:
    return IMAGES / f"{base.name}.base"


def on_host(layout: Layout, host: str, file: Path) -> Path:
    """Where that host's file is for a program outside the host."""
    return layout.images_disk(host).data_dir / file.relative_to(IMAGES)


def of(guests: list[Guest]) -> list[tuple[Guest, Disk]]:
    return [(guest, disk) for guest in guests for disk in guest.family.disks]


def most_bytes(scenario: Scenario) -> int:
    """What one host would need for all disks, if they were full."""
    disks = [disk for _, disk in of(scenario.domains())]
    return sum(disk.size for disk in disks) + sum(base.size for base in _bases(disks))


def needed_bytes(scenario: Scenario) -> int:
    """What all hosts hold together after a drain, without the writes since the start."""
    disks = [disk for _, disk in of(scenario.domains())]
    bases = len(scenario.hosts()) * sum(base.size for base in _bases(disks))
    return bases + sum(disk.uses for _, disk in of(scenario.domains() + scenario.leaving()))


def _bases(disks: list[Disk]) -> set[Base]:
    return {disk.base for disk in disks if disk.base}


def allocated_bytes(layout: Layout, guests: list[Guest]) -> int:
    """Of their disks on the hosts where they started, without the bases."""
    files = (on_host(layout, guest.host, path(guest, disk)) for guest, disk in of(guests))
    return sum(file.stat().st_blocks * 512 for file in files)


def make_all(layout: Layout, scenario: Scenario) -> None:
    """Gives each host its bases and its guests' disks, and syncs them."""
    made: set[Base] = set()
    for guest, disk in of(scenario.domains()):
        spec = layout.disk_spec(guest.name, disk.device)
        write_json(spec, _describe(scenario, guest, disk))
        if disk.base and disk.base not in made:
            made.add(disk.base)
            _make_base(layout, scenario, disk.base, spec)
    linux.in_parallel(lambda each: _make_disk(layout, *each), of(scenario.domains()), threads=4)
    linux.in_parallel(lambda file: linux.tool("sync", file), layout.disks.glob("*.images/*"))


def _describe(scenario: Scenario, guest: Guest, disk: Disk) -> dict[str, object]:
    """See lab/guest/README.md."""
    spec = {key: getattr(disk, key) for key in ("size", "uses", "compress", "dirty", "hot")}
    spec |= {"seed": scenario.seed, "name": f"{guest.name} {disk.device}"}
    spec["pools"] = [
        dataclasses.asdict(scenario.pools[name]) | {"share": share}
        for name, share in disk.pools.items()
    ]
    if disk.base:
        spec["base"] = {key: getattr(disk.base, key) for key in ("name", "size", "compress")}
    return spec


def _make_base(layout: Layout, scenario: Scenario, base: Base, spec: Path) -> None:
    racks = (scenario.racks[rack] for rack in dict.fromkeys(base.racks))
    hosts = [host for rack in racks if rack.libvirt for host in rack.hosts]
    first, *others = (on_host(layout, host, base_path(base)) for host in hosts)
    linux.tool(program("gangway-guest"), "disk", "--spec", spec, "--base", "--out", first)
    linux.in_parallel(lambda other: shutil.copyfile(first, other), others)


def _make_disk(layout: Layout, guest: Guest, disk: Disk) -> None:
    file = on_host(layout, guest.host, path(guest, disk))
    raw, spec = file.with_suffix(".raw"), layout.disk_spec(guest.name, disk.device)
    linux.tool(program("gangway-guest"), "disk", "--spec", spec, "--out", raw)
    if disk.format == "qcow2":
        linux.tool(*"qemu-img convert -f raw -O qcow2".split(), raw, file)
        raw.unlink()
    if disk.base:  # only now, so that the holes have no zeros to hide the base
        linux.tool(*"qemu-img rebase -u -f qcow2 -F raw -b".split(), base_path(disk.base), file)
    os.chown(file, QEMU_USER_ID, QEMU_USER_ID)


def make_empty(layout: Layout, host: str, guest: Guest, disk: Disk) -> None:
    """Makes the file that `virsh migrate --copy-storage-inc` expects at its destination."""
    file = on_host(layout, host, path(guest, disk))
    backing = ("-u", "-F", "raw", "-b", base_path(disk.base)) if disk.base else ()
    linux.tool("qemu-img", "create", "-q", "-f", disk.format, *backing, file, disk.size)
    os.chown(file, QEMU_USER_ID, QEMU_USER_ID)

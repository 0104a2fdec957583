"""Domains of the role "tiny", which cost so little that one machine holds over a thousand.

Each has a qcow2 disk on shared storage and a tap, so libvirt does all its usual work for a move.
The guest is lab/linux/tiny.s.
"""

import os
import tempfile
from pathlib import Path

from . import linux
from .layout import Layout, guest_parts
from .libvirt_host import QEMU_USER_ID
from .units import MIB

FILLED_BYTES = 64 << 10
_SEED = slice(506, 510)


def disk(layout: Layout, name: str) -> Path:
    return layout.guests / "nfs" / f"{name}.qcow2"


def console(layout: Layout, name: str) -> Path:
    """Its name on shared storage. Two libvirtds cannot both own a local file."""
    return disk(layout, name).with_suffix(".console")


def make_files(layout: Layout, name: str, seed: int) -> None:
    sector = bytearray((guest_parts() / "tiny.raw").read_bytes())
    sector[_SEED] = seed.to_bytes(4, "little")
    file = disk(layout, name)
    file.parent.mkdir(exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=layout.guests) as raw:
        raw.write(sector)
        raw.truncate(MIB)
        linux.tool(*"qemu-img convert -f raw -O qcow2 -o cluster_size=4096".split(), raw.name, file)
    os.chown(file, QEMU_USER_ID, QEMU_USER_ID)
    console(layout, name).hardlink_to(layout.guest_console(name))

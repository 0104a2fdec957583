"""Checks that a domain's local disks hold every write that it has flushed, and nothing wrong.

The guest prints its count of flushed writes on its console, which is on no host. The lab compares
the files with what must follow from that count. lab/README.md has the three checks.
"""

import itertools
import json
import re
import tempfile
from collections.abc import Iterator
from typing import Any

from . import linux, local_disks
from .disk_tables import Disk
from .errors import LabError
from .layout import Layout, program, write_json
from .scenario import Guest


def _console(layout: Layout, guest: Guest) -> str:
    return layout.guest_console(guest.name).read_text(errors="replace")


def _counts(console: str, disk: Disk) -> list[tuple[bool, int]]:
    """Each count, and whether the guest found it at a boot. The full stop shows that it is whole."""
    found = re.findall(rf"{disk.device} (booted with )?(\d+)\.", console)
    return [(bool(at_boot), int(count)) for at_boot, count in found]


def flushed_writes(layout: Layout, guest: Guest) -> list[int]:
    """For each of its disks."""
    console = _console(layout, guest) if guest.family.disks else ""
    return [_most(_counts(console, disk)) for disk in guest.family.disks]


def _most(counts: list[tuple[bool, int]]) -> int:
    return max((count for _, count in counts), default=0)


def problems(layout: Layout, guest: Guest, host: str) -> list[str]:
    """What is wrong with the disks that this host has of that guest, which may be running."""
    return [
        f"{guest.name}'s disk {disk.device} {problem}"
        for disk in guest.family.disks
        for problem in _problems_of(layout, guest, disk, host)
    ]


def _problems_of(layout: Layout, guest: Guest, disk: Disk, host: str) -> Iterator[str]:
    console = _console(layout, guest)
    counts = _counts(console, disk)
    for (_, before), (at_boot, count) in itertools.pairwise(counts):
        if at_boot and count < before:
            yield f"was booted with {count} of its {before} flushed writes"
        elif not at_boot and count <= before:
            yield f"was written by a copy of the guest that went back from write {before} to {count}"
            break
    if f"check {disk.device} FAILED" in console:
        yield "did not give the guest back what it had written"
    try:
        found = _compare(layout, guest, disk, host, _most(counts))
    except LabError as error:
        yield f"cannot be read on {host}: {error}"
        return
    if found["wrong_blocks"]:
        yield (
            f"on {host} lacks {found['lost_writes']} of its {_most(counts)} flushed writes, and has "
            f"{found['wrong_blocks']} wrong blocks from byte {found['first_wrong_byte']}"
        )


def _compare(layout: Layout, guest: Guest, disk: Disk, host: str, flushed: int) -> dict[str, int]:
    enter = layout.host(host).enter

    def qemu_img(*words: str) -> Any:
        image = (
            f"driver={disk.format},cache.direct=on,file.filename={local_disks.path(guest, disk)}"
        )
        options = ("--force-share", "--output=json", "--image-opts", image)
        return json.loads(linux.tool(enter, "qemu-img", *words, *options))

    chain = qemu_img("info", "--backing-chain")
    if chain[0]["virtual-size"] != disk.size:
        raise LabError(f"it has {chain[0]['virtual-size']} bytes, and not {disk.size}")
    extents = [
        extent | {"file": chain[extent["depth"]]["filename"]}
        for extent in qemu_img("map")
        if extent["data"] and not extent["zero"]
    ]
    spec = layout.disk_spec(guest.name, disk.device)
    with tempfile.TemporaryDirectory() as folder:
        write_json(f"{folder}/map.json", extents)
        check = ("check-disk", "--spec", spec, "--writes", flushed, "--map", f"{folder}/map.json")
        return json.loads(linux.tool(enter, program("gangway-guest"), *check))

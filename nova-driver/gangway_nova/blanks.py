"""Merges their bases into an instance's ephemeral and swap disks, while its guest runs.

Each host makes such a base itself, with mkfs, and so has other bytes under the same name. The disk
would be wrong on the destination's base, and other guests use that one.
"""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from nova import exception

_PREFIXES = ("ephemeral_", "swap_")  # as in src/libvirt/checks/local_files.cc
_POLL_SECONDS = 0.5


def _disks_on_blank_bases(guest: Any) -> list[str]:
    return [
        target.attrib["dev"]
        for disk in ElementTree.fromstring(guest.get_xml_desc()).findall("devices/disk")
        for base in disk.findall("backingStore/source[@file]")
        for target in disk.findall("target")
        if Path(base.attrib["file"]).name.startswith(_PREFIXES)
    ]


def merge_blank_bases(guest: Any, may_go_on: Callable[[bool], bool]) -> None:
    """`may_go_on` is told whether the work has advanced. The guest sees no change in any case."""
    for name in _disks_on_blank_bases(guest):
        disk = guest.get_block_device(name)
        if not disk.get_job_info():  # an earlier attempt's may still run
            disk.rebase(None)
        done = 0
        while job := disk.get_job_info():
            if not may_go_on(job.cur > done):
                disk.abort_job()
                raise exception.MigrationError(reason="another order came while it was prepared")
            done = job.cur
            time.sleep(_POLL_SECONDS)
    if left := _disks_on_blank_bases(guest):
        raise exception.MigrationError(reason=f"could not merge the base of {left[0]} into it")

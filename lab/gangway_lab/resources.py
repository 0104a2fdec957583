"""Refuses a scenario that this machine cannot hold, before anything is started."""

import contextlib
import re
import shutil
from pathlib import Path

from . import libvirt_host, local_disks, qemu_guests
from .errors import LabError
from .units import MIB, format_bytes

_FOR_EACH_HOST = 12 * MIB
_FOR_EACH_GUEST = 2 * MIB
_FOR_EACH_QEMU = 128 * MIB
_FOR_THE_STORE = 400 * MIB  # in memory, and again on disk


def check(scenario, directory):
    everyone = sum(guest.family.memory for guest in scenario.guests)
    leaving = sum(guest.family.memory for guest in scenario.leaving())
    largest = max((guest.family.memory for guest in scenario.leaving()), default=0)
    twice = min(leaving, max(leaving // 4, 2 * largest))  # a guest has two copies while it moves
    memory = everyone + twice + _FOR_THE_STORE
    memory += len(scenario.hosts()) * _FOR_EACH_HOST + len(scenario.guests) * _FOR_EACH_GUEST
    if any(rack.libvirt for rack in scenario.racks.values()):
        libvirt_host.check_available(scenario.libvirt)
    if real_guests := scenario.domains():
        qemu_guests.check_available()
        memory += sum(
            guest.family.memory + _FOR_EACH_QEMU  # and a snapshot
            for guest in real_guests
            if not guest.family.is_tiny()  # its QEMU fits in the memory that it leaves untouched
        )
    stored = sum(
        guest.family.memory * (1 - guest.family.zero) / guest.family.compress
        for guest in scenario.leaving()
        if not guest.family.is_tiny()
    )
    on_disk = 2 * stored + _FOR_THE_STORE + local_disks.needed_bytes(scenario)
    for what, needed, free in (
        ("memory", memory, _available_memory()),
        (f"disk in {directory}", on_disk, shutil.disk_usage(directory).free),
    ):
        if needed > free:
            raise LabError(
                f"{scenario.name} needs about {format_bytes(needed)} of {what}, and only "
                f"{format_bytes(free)} is free; free some, or run a smaller scenario"
            )


def _available_memory():
    limits = [int(re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[1]) * 1024]
    for container_limit in ("memory.max", "memory/memory.limit_in_bytes"):
        with contextlib.suppress(OSError, ValueError):
            limits.append(int(Path("/sys/fs/cgroup", container_limit).read_text()))
    return min(limits)

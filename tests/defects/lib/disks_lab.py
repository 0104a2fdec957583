"""For scripts about a running domain with local disks: see tests/e2e/running_disks.py."""

import sys

import libvirt
from harness import wait_for
from local_files import MIB, SOURCE, drive
from running_disks import RunningFleet
from small import run

TRIGGER = "control" not in sys.argv


def run_with_disks(case):
    run(case, hosts=(1, 1), make_fleet=RunningFleet)


def add_large_disk(fleet):
    """A source that is short of CPU needs a minute to read it again."""
    with open(fleet.images(SOURCE) / "large", "wb") as file:
        for _ in range(1024):
            file.write(b"\1" * MIB)
    flags = libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG
    fleet.domain(SOURCE, "db").attachDeviceFlags(drive("large", "vdc"), flags)


def hand_over_and_starve_the_source(lab, fleet, destination):
    """Returns the domain once it runs there. Its source is still checking its old disks."""
    add_large_disk(fleet)
    _, released = fleet.drain_until("last round")
    released.set()
    wait_for(lambda: fleet.hidden(destination, ".whole"))
    if TRIGGER:
        lab.command("strike", "slow-cpu", SOURCE, "--cores", "0.02")
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.is_writing = False
    return fleet.domain(destination, "db")


def has_all_writes(fleet, host):
    try:
        fleet.assert_has_all_writes(host)
        return True
    except Exception as error:
        print(error)
        return False

"""The source of a transient domain loses power just before the handover, so the disks stay its own. The destination's
whole copy gets the disks' names, and `virsh create` with the owner's XML boots it there.

Control: the domain is persistent.
"""

# Slow: it loses the store and both ends of a move.

import contextlib

import libvirt
from common import attempt
from disks_lab import TRIGGER, run_with_disks
from domains import xml
from harness import wait_for
from local_files import DESTINATION, SOURCE, drive
from running_disks import DISKS
from small import CONTROL, soon


def case(lab, fleet):
    if TRIGGER:
        fleet.domain(SOURCE, "db").undefine()
    _, released = fleet.drain_until("last round")
    for host in CONTROL:
        lab.command("strike", "kill", host)
    released.set()
    wait_for(lambda: len(fleet.hidden(DESTINATION, ".whole")) == len(DISKS), 15)
    lab.command("strike", "kill", DESTINATION)  # or it would ask for the handover again
    fleet.cut_power(SOURCE, confirm=False)
    lab.command("undo", "kill")
    wait_for(lambda: attempt(lab, "host", "confirm-off", SOURCE)[0] == 0)
    trouble = wait_for(lambda: lab.vms().get("db", {}).get("last_error"), 40)
    has_names = soon(lambda: DISKS.keys() <= set(fleet.names(DESTINATION)), 10)
    print(trouble, fleet.names(DESTINATION), fleet.copy(DESTINATION, "db"), sep="\n")
    booted = False
    with contextlib.suppress(libvirt.libvirtError):
        devices = drive("db.qcow2", form="qcow2") + drive("db/data.raw", "vdb")
        booted = bool(fleet.connection(DESTINATION).createXML(xml("db", devices=devices)))
    lab.command("undo")
    fleet.wait_for_libvirtd(SOURCE)
    soon(lambda: DISKS.keys() <= set(fleet.names(SOURCE)), 15)
    print(fleet.names(SOURCE), fleet.names(DESTINATION), fleet.copies("db"), sep="\n")
    return (
        booted,
        f"the destination's copy has {'its' if has_names else 'hidden'} names; booted: {booted}",
    )


run_with_disks(case)

"""A host finds a domain's QEMU by NAME.pid, and accepts it if the UUID is anywhere in its command
line. Both come from the record, which a hostile host wrote. So it plants a domain whose record
names the victim's pid file, and has as its UUID the name of the victim's disk. The victim's
host then takes the victim's QEMU for the planted guest's.

At the next drain the victim's memory goes to the hostile host, although its tenant is isolated,
and the victim is killed. With --control the planted domain has a random UUID.
"""

# Open: expected to fail until this defect is fixed.

import os
import sys
import time

from common import PAGE, ask, attempt, split
from harness import wait_for
from hostile import (
    HOSTILE,
    HostileHost,
    VICTIM,
    disk_xml,
    domain_xml,
    judge,
    libvirt_lab,
    local_file,
    new_uuid,
    qemu_of,
    read_ram,
    write_ram,
)

RAM, AT, PAGES = 48 << 20, 16 << 20, 64
BANK = "<metadata><g:guest xmlns:g='urn:gangway:guest' tenant='bank' isolated='true'/></metadata>"


def main():
    with libvirt_lab(hosts=(2, 1)) as (lab, fleet):
        fleet.configure(["r01-h02"], "guests", libvirt_uri="")  # it only keeps replicas
        volume = new_uuid()
        image = lab.layout.guests / f"volume-{volume}"  # on shared storage, so any host can list it
        image.write_bytes(bytes(1 << 20))
        # A file that only its own host has. So Gangway must refuse to move the victim, and never touch it.
        only_here = local_file(lab, VICTIM, "/var/lib/libvirt/boot/only-here.iso")
        only_here.write_bytes(bytes(4096))
        devices = disk_xml(image) + disk_xml(
            "/var/lib/libvirt/boot/only-here.iso", more="<readonly/>", target="vdb"
        )
        fleet.connection(VICTIM).defineXML(
            domain_xml("bank", new_uuid(), BANK, devices, mib=48)
        ).create()
        fleet.wait_until_listed({"bank": VICTIM})
        victim, secret = qemu_of(lab, VICTIM, "bank"), os.urandom(PAGES * PAGE)
        time.sleep(2)  # its firmware is done
        write_ram(victim, RAM, AT, secret)

        hostile = HostileHost(lab)
        chosen = new_uuid() if "--control" in sys.argv else volume
        hostile.plant(
            "planted",
            chosen,
            domain_xml("planted", chosen, mib=48),
            beside="/run/libvirt/qemu/bank.pid",
            name="bank.pid\0",
            memory=RAM,
        )
        print("planted runs on:", hostile.outcome("planted").owner or "no host")
        lab.command("undo")  # from here on the hostile host runs the ordinary daemon
        wait_for(lambda: all(h["live"] for h in ask(lab, "host", "list")))
        time.sleep(6)

        status, said = attempt(lab, "drain", "r02", "--max-pause", "60s", timeout=200)
        print(
            f"gangway drain r02 exits with {status}:", *said.strip().splitlines()[-6:], sep="\n  "
        )
        time.sleep(3)
        stolen = 0
        if fleet.copy(HOSTILE, "planted"):
            there = read_ram(qemu_of(lab, HOSTILE, "planted"), RAM, AT, len(secret))
            stolen = sum(a == b for a, b in zip(split(there), split(secret)))
        copies = fleet.copies("bank")
        print("bank is now:", copies)
        is_dead = not any(copy.state == "running" for copy in copies.values())
        return (
            stolen or is_dead,
            f"{HOSTILE} has {stolen} of {PAGES} marker pages of the isolated guest, which is {'dead' if is_dead else 'running'}",
        )


judge(main)

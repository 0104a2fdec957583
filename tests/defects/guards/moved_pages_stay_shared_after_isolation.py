"""A drain has moved `bank`, and goes on. `vm label` refuses to isolate it now, so its
metadata is changed in libvirt. Only staged pages are withdrawn,
so those that its move has brought stay in the rack's index. Another tenant's guest with the same 1,024 pages
moves afterwards, and finds them all. Control: `bank` is isolated before the drain."""

# Open: a guest that `virsh metadata` isolates after its move shares its pages until the drain ends.
# Breaks: E16

import os

from guards_lab import IS_CONTROL

import struct

import libvirt
from common import ask, attempt
from domains import xml
from harness import wait_for
from small import A, image, run

PAGES = os.urandom(4 << 20)
# A multiboot kernel that only halts, with those pages behind it.
KERNEL = struct.pack("<8I", 0x1BADB002, 0x10000, 0xE4514FFE, 0x100000, 0x100000, 0, 0, 0x100020)
KERNEL = (KERNEL + b"\xfa\xf4\xeb\xfd").ljust(4096, b"\0") + PAGES


def case(lab, fleet):
    def start(name):
        kernel = f"<kernel>{image(lab.layout.guests / name, KERNEL)}</kernel></os>"
        domain = fleet.connection(A).defineXML(xml(name).replace("</os>", kernel))
        domain.create()
        wait_for(lambda: domain.memoryPeek(0x100000 + len(KERNEL) - 16, 16, 2) == KERNEL[-16:])
        wait_for(lambda: name in lab.vms())

    isolate = lambda: attempt(lab, "vm", "label", "bank", "--tenant", "bank", "--isolated")
    gate = lab.folder / "gate"
    hook = f"until [ $GANGWAY_GUEST = bank ] || [ -e {gate} ]; do sleep 0.1; done"
    fleet.configure([A], "hooks", before_move=["/bin/sh", "-c", hook])
    start("bank")
    start("shop")
    lab.gangway("vm", "label", "shop", "--tenant", "shop")
    if IS_CONTROL:
        assert isolate()[0] == 0
    fleet.drain("r01", "--detach")
    wait_for(lambda: fleet.running().get("bank", A) != A)
    if not IS_CONTROL:
        wait_for(lambda: "isolate it once that drain has ended" in isolate()[1])
        fleet.domain(fleet.running()["bank"], "bank").setMetadata(
            libvirt.VIR_DOMAIN_METADATA_ELEMENT,
            '<guest tenant="bank" isolated="true"/>',
            "gangway",
            "urn:gangway:guest",
        )
    wait_for(lambda: lab.vms()["bank"]["isolated"])
    gate.touch()
    lab.gangway("drains", "watch")
    (pages,) = [
        m["stats"]["pages"] for m in ask(lab, "drains", "report")["moves"] if m["guest"] == "shop"
    ]
    found = pages["found_on_host"] + pages["found_in_rack"]
    return (
        found >= 1024,
        f"of shop's pages, {pages['crossed']} crossed, and {found} were found in the rack",
    )


run(case)

"""`bank` is staged, then labelled isolated, and staged again. Another tenant's guest then starts with the
same 1,024 pages in its memory, and both are drained. That guest's pages must all cross, since only `bank`
has sent them. With `control`, `bank` is isolated before the first staging."""

import os

from guards_lab import IS_CONTROL

import struct

from common import ask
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

    start("bank")
    if not IS_CONTROL:
        lab.stage("r01")
    lab.gangway("vm", "label", "bank", "--tenant", "bank", "--isolated")
    lab.stage("r01")
    start("shop")
    lab.gangway("vm", "label", "shop", "--tenant", "shop")
    fleet.drain("r01")
    (pages,) = [
        m["stats"]["pages"] for m in ask(lab, "drains", "report")["moves"] if m["guest"] == "shop"
    ]
    found = pages["found_on_host"] + pages["found_in_rack"]
    return (
        found >= 1024,
        f"of shop's pages, {pages['crossed']} crossed, and {found} were found in the rack",
    )


run(case)

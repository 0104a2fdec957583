"""A guest of 32 MiB keeps writing to its memory, and keeps switching its own network card off and on. It
is drained with the default limit for pauses. No fault is struck. Its QEMU must not grow without bound.
The script destroys the domain once that has grown by 1 GiB.

With `control`, the guest leaves its card alone.
Other arguments: `libvirt11`; `virsh`, for libvirt's own migration at a lower rate."""

# Slow: it watches a move for 30 s

import contextlib
import re
import subprocess
import sys
import time
from pathlib import Path

import libvirt
from rounds_lab import CONTROL as IS_CONTROL

from disk_jobs import disk_xml
from harness import wait_for
from small import A, B, image, run
from virt import qemu_processes

# Its source is the .S file of this name.
CODE = bytes.fromhex(
    "fa31c08ed80f01167a7c0f20c0400f22c0bb08008ee3480f22c066b804400080baf80c66efb2fc66bf000020006669db"
    "0d6619006681c35ff36e3c66c1c30d646766891f6683c704f7c7ff0f75df803e007d00740631c0efb002ef6681ff0000"
    "a00172c9ff060005ebbd0000000000000000ffff00000093cf000f006a7c0000"
)
CARD = """<interface type='bridge'><source bridge='guests'/><model type='e1000'/>
    <address type='pci' bus='0' slot='8' function='0'/></interface>"""
LIMIT_MIB, SECONDS = 1024, 30


def case(lab, fleet):
    code = CODE.ljust(256, b"\0") + bytes([not IS_CONTROL])
    boot = image(lab.layout.guests / "boot.img", code.ljust(510, b"\0") + b"\x55\xaa")
    domain = fleet.start(A, "web", devices=disk_xml(boot) + CARD)
    fleet.wait_until_listed({"web": A})
    wait_for(lambda: domain.memoryPeek(0x500, 1, libvirt.VIR_MEMORY_PHYSICAL)[0] >= 2)
    (qemu,) = qemu_processes(lab, "web")

    def size():
        with contextlib.suppress(OSError, TypeError):  # it has moved
            return (
                int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{qemu}/status").read_text())[1])
                >> 10
            )
        return 0

    before = peak = size()
    if "virsh" in sys.argv:
        command = f"migrate web {fleet.uris[B]} --live --p2p --tunnelled --unsafe --bandwidth 2"
        mover = subprocess.Popen(["virsh", "-c", fleet.uris[A], *command.split()])
        lab._drains.append(mover)
    else:
        mover = lab.start_drain("r01", "--cap", "40Mbps", max_pause="300ms")
    began = time.monotonic()
    while mover.poll() is None and peak < before + LIMIT_MIB and time.monotonic() < began + SECONDS:
        time.sleep(0.05)
        peak = max(peak, size())
    took = time.monotonic() - began
    with contextlib.suppress(libvirt.libvirtError):
        domain.destroy()
    return peak >= before + LIMIT_MIB, (
        f"the QEMU of a guest with 32 MiB had {before} MiB, and {peak} MiB after {took:.0f} s of its move"
    )


run(case, hosts=(1, 1))

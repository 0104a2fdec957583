"""A domain whose RAM is a private mapping of a file, and is partly in swap, resumes with zeros
there.

It needs swap, so it runs inside the emulated KVM host (`make kvm-host`), for three to five
minutes. The drain has `--verify full`. With the argument `control`, the domain has ordinary
memory instead.
"""

# Open: expected to fail until this defect is fixed.

import ctypes
import json
import os
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from common import PAGE, TREE, lab_up
from harness import BIN, wait_for

NAME, RAM = "linux-0001", 256 << 20
COLD = (64 << 20, 128 << 20)  # the part of its RAM that the host keeps in swap
FILE = "<memoryBacking><source type='file'/><access mode='private'/></memoryBacking>"


def ram_of(pid):
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        begin, end = (int(address, 16) for address in line.split()[0].split("-"))
        if end - begin == RAM:
            return begin, line
    raise OSError("no RAM")


def zero_pages(pid):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        memory.seek(ram_of(pid)[0] + COLD[0])
        return [memory.read(PAGE) == bytes(PAGE) for _ in range((COLD[1] - COLD[0]) // PAGE)]


def keep_in_swap(pid, over):
    """What a host that is short of memory does to pages that the guest does not use."""
    process, part = os.pidfd_open(pid), struct.pack(
        "2Q", ram_of(pid)[0] + COLD[0], COLD[1] - COLD[0]
    )
    while not over.wait(0.02):
        ctypes.CDLL(None).syscall(440, process, part, ctypes.c_long(1), 21, 0)  # MADV_PAGEOUT


def inside(control):
    from gangway_lab import libvirt_host
    from virt import cluster, linux

    subprocess.run("mkswap -q /dev/vdb && swapon /dev/vdb", shell=True, check=True)
    family = linux("scripted", memory="256MiB", uses="160MiB", xml="" if control else FILE)
    document = cluster(
        family | {"dirty": "0MB/s", "compress": 8}, hosts=(1, 2), cap="1Gbps", user="root"
    )
    document["libvirt"]["type"] = "kvm"
    del document["core"]["tenants"]
    with lab_up(document) as lab:
        source = lab.log(NAME)[-1]["pid"]
        print("its RAM:", ram_of(source)[1], flush=True)
        before = zero_pages(source)
        # The daemon starts while the pages are in swap. Without this, its circle finds them within the hour.
        lab.command("strike", "kill", "r01-h01")
        over = threading.Event()
        threading.Thread(target=keep_in_swap, args=(source, over), daemon=True).start()
        swapped = lambda: int(
            Path(f"/proc/{source}/status").read_text().split("VmSwap:")[1].split()[0]
        )
        wait_for(lambda: swapped() >= before.count(False) * 4 * 0.9)
        lab.command("undo", "kill", "r01-h01")
        time.sleep(5)
        print(
            f"{before.count(False)} of {len(before)} pages hold data; {swapped()} kB are in swap",
            flush=True,
        )
        status = lab.start_drain("r01", "--verify", "full", max_pause="300s").wait(900)
        over.set()
        moves = json.loads((lab.layout.drain_reports / "0.json").read_text())["moves"]
        for move in moves:
            pause = move.get("stats", {}).get("pause") or {}
            print(
                move["outcome"],
                move.get("reason"),
                move.get("source_check"),
                pause.get("source"),
                "wrongly unread:",
                pause.get("pages_wrongly_unread"),
            )
        destination = lab.log(NAME)[-1]["pid"]
        if destination == source:
            print(f"OK: the drain ended with {status}, and the domain stayed at its source")
            return 0
        lost = sum(now and not then for then, now in zip(before, zero_pages(destination)))
        libvirt_host.virsh(
            lab.layout.host(lab.log(NAME)[-1]["host"]), "inject-nmi", NAME
        )  # it checks all its memory
        time.sleep(8)
        console = lab.layout.guest_console(NAME).read_text(errors="replace")
        print(
            "the guest's own complaints:",
            sorted({line for line in console.splitlines() if "FAILED" in line or "panic" in line}),
        )
        if lost > 512:  # the guest itself may clear a few
            print(
                f"DEFECT: the drain ended with {status}, and the domain resumed with zeros in {lost} pages that held data"
            )
            return 1
        print(f"OK: {lost} pages that held data are zero now")
        return 0


def outside():
    with tempfile.TemporaryDirectory(
        dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    ) as share:
        os.environ.pop("GANGWAY_LAB_SCRATCH", None)
        command = [
            TREE / "lab/kvm/run",
            "--kernel",
            BIN.parent / "lib/gangway-lab/kvm/6.12",
            "--share",
            share,
        ]
        command += [
            "--cores",
            "3",
            "--memory",
            "3G",
            "--",
            TREE / "tests/defects/run",
            Path(__file__).resolve(),
            "inside",
            *sys.argv[1:],
        ]
        status = subprocess.call(command, cwd=TREE)
        return status if status in (0, 1) else 2


try:
    sys.exit(inside("control" in sys.argv) if "inside" in sys.argv else outside())
except Exception as error:
    print(f"could not set the case up: {error!r}")
    sys.exit(2)

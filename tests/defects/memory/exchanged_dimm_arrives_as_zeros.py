"""A DIMM of a domain with shared, file-backed memory is exchanged for another of the same size.
The daemon goes on asking the OLD DIMM's file where the holes are. So pages of the new one that
the host has written back to its file arrive as zeros. It needs no swap. With the argument
`control`, the DIMM is not exchanged.
"""

# Open: expected to fail until this defect is fixed.

import ctypes
import os
import struct
import sys
import threading
import time
from pathlib import Path

import libvirt
from common import PAGE, split
from domains import xml
from harness import wait_for
from small import A, drain, patient, run
from tiny import hmp, moves
from virt import qemu_processes

NAME = "dimms"
MORE = """<maxMemory slots='2' unit='GiB'>4</maxMemory><cpu><numa><cell cpus='0' memory='32' unit='MiB'/></numa></cpu>
    <memoryBacking><source type='file'/><access mode='shared'/></memoryBacking>"""
DIMM = "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>"


def dimm_of(lab):
    """Its QEMU, and the DIMM's address there."""
    (pid,) = qemu_processes(lab, NAME)
    line = next(
        line
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines()
        if line.endswith("/dimm0")
    )
    return pid, int(line.split("-")[0], 16), line.split()[0]


def read_dimm_part(lab, domain, offset, size):
    """As the guest sees it. The DIMM begins at 4 GiB."""
    file = lab.layout.guests / "dimm.bin"
    hmp(domain, f'pmemsave {(4 << 30) + offset} {size} "{file}"')
    return file.read_bytes()


def exchange(domain):
    hmp(domain, "o /w 0xa00 0")  # what a guest's ACPI code does: choose slot 0,
    hmp(domain, "o /b 0xa14 8")  # and eject it
    wait_for(lambda: "<memory model" not in domain.XMLDesc())
    time.sleep(0.1)
    domain.attachDeviceFlags(DIMM, libvirt.VIR_DOMAIN_AFFECT_LIVE)


def keep_reclaiming(pid, address, size, over):
    process = os.pidfd_open(pid)
    while not over.wait(0.001):
        ctypes.CDLL(None).syscall(
            440, process, struct.pack("2Q", address, size), ctypes.c_long(1), 21, 0
        )  # MADV_PAGEOUT


def case(lab, fleet):
    patient(lab, fleet)
    domain = fleet.connection(A).defineXML(
        xml(NAME, MORE, DIMM).replace("<memory unit='MiB'>32<", "<memory unit='MiB'>160<")
    )
    domain.create()
    wait_for(lambda: fleet.running() == {NAME: A})
    time.sleep(1)  # the daemon reads the XML every 5 s, and has just done so
    epoch, old = lab.vms()[NAME]["epoch"], dimm_of(lab)
    if "control" not in sys.argv:
        exchange(domain)
    time.sleep(6)
    pid, address, name = dimm_of(lab)
    print(
        f"the DIMM was at {old[1]:#x}, and is at {address:#x}; the epoch was {epoch}, and is {lab.vms()[NAME]['epoch']}"
    )

    # The guest fills 32 MiB of it. Later the host is short of memory, and reclaims those pages, as it does any file's.
    data, offset = os.urandom(32 << 20), 64 << 20
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(address + offset)
        memory.write(data)
    assert read_dimm_part(lab, domain, offset, len(data)) == data
    with open(f"/proc/{pid}/map_files/{name}", "rb") as file:
        os.fsync(file.fileno())
    over = threading.Event()
    threading.Thread(
        target=keep_reclaiming, args=(pid, address + offset, len(data), over), daemon=True
    ).start()
    time.sleep(1)

    status, said = drain(lab, "r01", "--verify", "full")
    over.set()
    print(
        "the drain:",
        status,
        said,
        [(move["outcome"], move["reason"], move.get("source_check")) for move in moves(lab)][-1:],
    )
    (host,) = [host for host, copy in fleet.copies(NAME).items() if copy.state == "running"]
    now = split(read_dimm_part(lab, fleet.domain(host, NAME), offset, len(data)))
    wrong = [page for page, then in zip(now, split(data)) if page != then]
    return (
        wrong,
        f"it runs on {host}; {len(wrong)} of {len(now)} pages are wrong, and {wrong.count(bytes(PAGE))} of those are zeros",
    )


run(case)

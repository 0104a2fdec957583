"""Shared by two scripts: a guest that sends data through a virtio channel without end, and a
program on its host that reads it.
"""

import contextlib
import os
import re
import socket
import time

from harness import wait_for
from small import A, with_breakpoints
from tiny import console, domain_xml
from virt import qemu_processes

SCRIPT = "echo READY; while :; do yes 'a line of a log' | dd bs=512 2>/dev/null >/dev/vport0p1; sleep 0.1; done"
CHANNEL = "<channel type='unix'><target type='virtio' name='org.example.log'/></channel>"


def connect(lab, fleet, name, host):
    path = re.search(
        r"<channel type='unix'>\s*<source mode='bind' path='([^']+)'",
        fleet.domain(host, name).XMLDesc(),
    )[1]
    pid = next(pid for pid, where in qemu_processes(lab, name).items() if where == host)
    place, reader = os.open(f"/proc/{pid}/root{path}", os.O_PATH), socket.socket(socket.AF_UNIX)
    reader.connect(f"/proc/self/fd/{place}")  # its own path is too long
    os.close(place)
    reader.settimeout(0.3)
    return reader


def read_all(reader, seconds=3):
    """Returns how many bytes came."""
    count, deadline = 0, time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            count += len(reader.recv(1 << 16))
    return count


def start_guest(lab, fleet, name, work=""):
    """Returns a reader that has fallen behind: the guest's buffers wait for it."""
    with_breakpoints(lab, name)
    fleet.connection(A).defineXML(domain_xml(lab, name, work + SCRIPT, devices=CHANNEL)).create()
    wait_for(lambda: "READY" in console(lab, name) and fleet.running().get(name) == A, 150)
    reader = connect(lab, fleet, name, A)
    wait_for(lambda: read_all(reader, 1) > 0)
    time.sleep(3)
    return reader


def bytes_after_move(lab, fleet, name):
    """What the channel carries in 3 s. After any migration, libvirt's too, QEMU may need a new connection or two to free a full channel."""
    (host,) = [host for host, copy in fleet.copies(name).items() if copy.state == "running"]
    assert host != A, "it was not moved"
    for _ in range(5):
        with connect(lab, fleet, name, host) as reader:
            if count := read_all(reader, 3):
                return count
        time.sleep(1)
    return 0

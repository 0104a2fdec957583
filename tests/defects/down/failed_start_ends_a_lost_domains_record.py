"""A start of a lost domain fails on a host that has its definition, just as that host's daemon
reads it. The daemon must not take it for a domain that has run and stopped, and remove its record.
With `control`, no call is held up."""

# Breaks: H4 C4

import os
import signal
import struct
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from relay import Relay
from small import A, B, B2, INACTIVE, run
from virt import qemu_processes

# The beginnings of some calls of libvirt's protocol.
BY_NAME, BY_UUID, IS_ACTIVE, GET_STATE, LIST = (
    struct.pack(">4I", 0x20008086, 1, number, 0) for number in (23, 24, 150, 212, 273)
)
WAITS = """<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-chardev'/>
    <arg value='socket,id=never,path={},server=on,wait=on'/></commandline></domain>"""


def case(lab, fleet):
    by_uuid, asked, holds, released = (threading.Event() for _ in range(4))
    lists = []

    def before(data):
        lists.extend([1] * (LIST in data))
        if BY_UUID in data:
            by_uuid.set()
        if BY_NAME in data:
            by_uuid.clear()  # that is a check of the domain's needs
        if IS_ACTIVE in data and by_uuid.is_set() and B in qemu_processes(lab, "db").values():
            asked.set()
        elif GET_STATE in data and asked.is_set():
            holds.set()
            released.wait(0 if "control" in sys.argv else None)

    Relay(lab, B, before)
    definition = fleet.start(A, "db").XMLDesc(INACTIVE)
    fleet.wait_until_listed({"db": A})
    lab.gangway("cordon", "r02")
    fleet.cut_power(A)
    wait_for(lambda: lab.vms()["db"]["state"] == "stopped" and not qemu_processes(lab, "db"))
    copy = fleet.connection(B).defineXML(
        definition.replace("</domain>", WAITS.format("/run/never"))
    )
    start = ThreadPoolExecutor().submit(copy.create)
    try:
        wait_for(holds.is_set)
        for pid in qemu_processes(lab, "db"):
            os.kill(pid, signal.SIGKILL)
        assert start.exception()
    finally:
        released.set()
    count = len(lists)
    wait_for(lambda: len(lists) > count + 6)  # the daemon has acted on what it read
    if "db" not in lab.vms():
        return True, "the lost domain is no longer listed"
    lab.gangway("uncordon", "r02")
    fleet.wait_until_listed({"db": B2})
    return False, "the lost domain was restarted"


run(case)

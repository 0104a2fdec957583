"""A lost domain is started by hand on a host whose daemon is down, and is then migrated slowly. The
destination's daemon takes its copy for an abandoned one. If it then asks libvirtd to destroy that,
the call is held up until the migration has ended. The guest must run on."""

# Breaks: A6

import os
import signal
import struct
import subprocess
import threading

import libvirt
from harness import wait_for
from relay import Relay
from small import A, B, B2, INACTIVE, run
from virt import qemu_processes

DESTROY = struct.pack(">4I", 0x20008086, 1, 12, 0)  # the beginning of that call of libvirt's


def case(lab, fleet):
    holds, released = threading.Event(), threading.Event()

    def before(data):
        if DESTROY in data:
            holds.set()
            released.wait()

    Relay(lab, B2, before)
    definition = fleet.start(A, "db").XMLDesc(INACTIVE)
    fleet.wait_until_listed({"db": A})
    fleet.wait_until_attended([A])
    lab.gangway("cordon", "r02")
    fleet.cut_power(A)
    wait_for(lambda: lab.vms()["db"]["state"] == "stopped" and not qemu_processes(lab, "db"))
    lab.command("strike", "kill", B)
    fleet.connection(B).createXML(definition)
    (source,) = qemu_processes(lab, "db")
    hosts = lambda: list(qemu_processes(lab, "db").values())

    reached, go = lab.folder / "reached", lab.folder / "go"
    hook = lab.layout.host(B2).libvirt / "etc/hooks/qemu.d/wait"
    hook.write_text(
        f'#!/bin/sh\n[ "$2" = started ] || exit 0\ntouch {reached}\n'
        f"until [ -e {go} ]; do sleep 0.1; done\n"
    )
    hook.chmod(0o755)
    words = ["migrate", "--live", "--p2p", "--tunnelled", "db", fleet.uris[B2]]
    migration = subprocess.Popen(["virsh", "-c", fleet.uris[B], *words])
    wait_for(reached.exists)
    os.kill(source, signal.SIGSTOP)
    go.touch()
    wait_for(lambda: holds.is_set() or B2 not in hosts())
    os.kill(source, signal.SIGCONT)
    status = migration.wait(120)
    released.set()
    if holds.is_set():
        wait_for(lambda: B2 not in hosts())
    if not hosts():
        return True, f"virsh exited with {status}, and the guest has been killed"
    wait_for(lambda: fleet.domain(B, "db").state()[0] == libvirt.VIR_DOMAIN_RUNNING)
    return False, f"virsh exited with {status}, and the guest runs on at its source"


run(case)

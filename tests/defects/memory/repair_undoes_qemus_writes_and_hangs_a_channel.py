"""A guest sends lines through a virtio channel, faster than the program on its host reads them.
Its QEMU at the destination completes the waiting buffers as soon as it has loaded. Gangway
takes those writes for damage, and puts the old pages back. The device has then gone on, and the
guest's memory has not. The channel never works again. `virsh migrate` is the control.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import re
import threading
import tty

from harness import wait_for
from small import A, B, MIGRATE, drain, logged, patient, run, soon
from tiny import buffers_never_returned, console, domain_xml
from virt import qemu_processes

SCRIPT = "echo READY; i=0; while :; do i=$((i+1)); echo line $i, and some text to fill the buffers of the host sooner; done >/dev/vport0p1"
CHANNEL = "<channel type='pty'><target type='virtio' name='org.example.log'/></channel>"


def read_channel(lab, fleet, name, host, over, pause):
    """Returns a list, which grows with what a program on that host reads from the channel."""
    path = re.search(
        r"<channel type='pty'>\s*<source path='([^']+)'", fleet.domain(host, name).XMLDesc()
    )[1]
    pid = next(pid for pid, where in qemu_processes(lab, name).items() if where == host)
    terminal, got = (
        os.open(f"/proc/{pid}/root{path}", os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK),
        [],
    )
    tty.setraw(terminal)

    def read():
        while not over.wait(pause):
            with contextlib.suppress(OSError):
                got.append(os.read(terminal, 256))
        os.close(terminal)

    threading.Thread(target=read, daemon=True).start()
    return got


def case(lab, fleet):
    patient(lab, fleet)
    flows = {}
    for name in ("by-virsh", "by-gangway"):
        fleet.connection(A).defineXML(domain_xml(lab, name, SCRIPT, devices=CHANNEL)).create()
    for name in ("by-virsh", "by-gangway"):
        wait_for(lambda: "READY" in console(lab, name) and fleet.running().get(name) == A, 150)
        over = threading.Event()
        before = read_channel(lab, fleet, name, A, over, pause=0.2)
        wait_for(lambda: b"".join(before).count(b"\n") > 40)
        if name == "by-virsh":
            fleet.domain(A, name).migrateToURI3(fleet.uris[B], {}, MIGRATE)
            wait_for(lambda: fleet.running().get(name) == B)
        else:
            print("the drain:", drain(lab, "r01", "--verify", "full"))
        over.set()
        (host,) = [host for host, copy in fleet.copies(name).items() if copy.state == "running"]
        assert host != A, "it was not moved"
        over = threading.Event()
        after = read_channel(lab, fleet, name, host, over, pause=0.001)
        soon(lambda: b"".join(after).count(b"\n") > 1000, 20)
        over.set()
        flows[name] = b"".join(after).count(b"\n")
        print(
            f"{name}: {flows[name]} lines have come through the channel since the move;",
            buffers_never_returned(fleet.domain(host, name)),
            "of the guest's 128 buffers are taken and not returned",
        )
        logged(fleet, host, f"of {name} changed")
    assert flows["by-virsh"] > 1000, "the control has failed"
    return (
        flows["by-gangway"] <= 1000,
        f"after the drain, {flows['by-gangway']} lines came through the guest's channel",
    )


run(case)

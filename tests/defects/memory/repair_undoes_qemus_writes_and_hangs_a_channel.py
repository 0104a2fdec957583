"""A guest sends lines through a virtio channel, faster than the program on its host reads them.
Its QEMU at the destination completes the waiting buffers as soon as it has loaded. Gangway
once took those writes for damage, and put the old pages back. The device had then gone on, and the
guest's memory had not. Wherever the guest is after the drain, its channel must work. If it was
refused, the drain must say why, and must move it once the channel is quiet.
"""

import contextlib
import os
import re
import threading
import tty

from harness import wait_for
from small import A, drain, patient, run, soon
from tiny import buffers_never_returned, console, domain_xml, moves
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

    threading.Thread(target=read, name="reader", daemon=True).start()
    return got


def case(lab, fleet):
    patient(lab, fleet)
    name = "logger"
    fleet.connection(A).defineXML(domain_xml(lab, name, SCRIPT, devices=CHANNEL)).create()
    wait_for(lambda: "READY" in console(lab, name) and fleet.running().get(name) == A, 300)
    over = threading.Event()
    before = read_channel(lab, fleet, name, A, over, pause=0.2)
    wait_for(lambda: b"".join(before).count(b"\n") > 40)
    status, said = drain(lab, "r01", "--verify", "full")
    over.set()
    causes = [move["abort_cause"] for move in moves(lab) if move["outcome"] == "ABORTED"]
    print("the drain:", status, said, causes)
    host = fleet.running()[name]
    if host == A and (
        causes.count("DEVICE_WROTE") != 6 or "channel" not in moves(lab)[-1]["reason"]
    ):
        return True, "it was refused without the reason"

    over = threading.Event()
    after = read_channel(lab, fleet, name, host, over, pause=0.001)
    flows = soon(lambda: b"".join(after).count(b"\n") > 1000, 120)
    over.set()
    if not flows:
        lost = buffers_never_returned(fleet.domain(host, name))
        return True, f"its channel is dead, with {lost} of 128 buffers taken and not returned"
    if host == A:
        wait_for(lambda: not any(each.name == "reader" for each in threading.enumerate()))
        print("with no reader:", drain(lab, "r01"))
    return fleet.running()[name] == A, f"its channel works, and it is on {fleet.running()[name]}"


run(case)

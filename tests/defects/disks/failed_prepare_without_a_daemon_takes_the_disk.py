"""The destination's daemon dies in Prepare, and the socket of the domain's console goes. libvirt then fails to
set the owners, and gives the running guest's disk to root. With `control` the daemon lives.
"""

import contextlib
import socket

from rounds_lab import CONTROL

from domains import disk
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import wait_for
from owners_lab import run
from small import A, B, image, soon, start_drain, var_lib

CONSOLE = """<serial type='unix'><source mode='connect' path='/var/lib/consoles/web.sock'>
    <reconnect enabled='yes' timeout='5'/></source></serial>"""


def case(lab, fleet):
    file = image(lab.layout.guests / "nfs/web.raw")
    listeners = {host: socket.socket(socket.AF_UNIX) for host in (A, B)}
    for host, listener in listeners.items():
        (folder := var_lib(lab, host) / "consoles").mkdir()
        with contextlib.chdir(folder):  # the whole path is too long
            listener.bind("web.sock")
        listener.listen()
    fleet.start(A, "web", devices=disk(file) + CONSOLE)
    fleet.wait_until_listed({"web": A})
    assert file.stat().st_uid == QEMU_USER_ID, "libvirt sets no owners"
    file.chmod(0o4600)  # any change of owner clears that first bit

    hook, held = lab.layout.host(B).libvirt / "etc/hooks/qemu.d/wait", lab.folder / "held"
    wait = f"touch {held}; while [ -e {held} ]; do sleep 0.05; done"
    hook.write_text(f'#!/bin/sh\n[ "$2 $3" != "start begin" ] || {{ {wait}; }}\n')
    hook.chmod(0o755)
    start_drain(lab, "r01")
    wait_for(held.exists)
    if not CONTROL:
        lab.command("strike", "kill", B)
    (var_lib(lab, B) / "consoles/web.sock").unlink()
    held.unlink()
    wait_for(lambda: not file.stat().st_mode & 0o4000 and fleet.copy(B, "web") is None)
    is_back = soon(lambda: file.stat().st_uid == QEMU_USER_ID, 10)
    return not is_back, f"the disk of web is user {file.stat().st_uid}'s"


run(case, allow=["/var/lib/consoles"])

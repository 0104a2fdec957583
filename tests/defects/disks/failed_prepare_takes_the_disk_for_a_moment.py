"""The socket of a domain's console goes in Prepare, after the destination's last check. libvirt then fails to
set the owners, and the running guest's disk is root's until Gangway gives it back. On NFS a write fails
in that moment. With `control` the socket stays.
"""

# Open: libvirt undoes a failed change of owners by giving the files to root.
# Breaks: A2

import contextlib
import socket

from rounds_lab import CONTROL

from domains import disk
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import wait_for
from owners_lab import run
from small import A, B, image, start_drain, var_lib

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
    drain = start_drain(lab, "r01")
    wait_for(held.exists)
    if not CONTROL:
        (var_lib(lab, B) / "consoles/web.sock").unlink()
    held.unlink()
    wait_for(lambda: drain.poll() is not None or "aborted: " in fleet.log(A))
    wait_for(lambda: file.stat().st_uid == QEMU_USER_ID)
    has_changed = not file.stat().st_mode & 0o4000
    return has_changed, f"the disk of web has had another owner: {has_changed}"


run(case, allow=["/var/lib/consoles"])

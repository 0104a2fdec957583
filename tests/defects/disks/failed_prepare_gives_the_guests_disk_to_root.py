"""A domain's disk is on NFS, and its console is connected to a socket on which nothing listens at the
destination. No fault is struck, and the dry run passes. The destination's libvirt sets the
owners of the domain's files in one transaction. That fails on the socket, and libvirt undoes it, by giving
each earlier file to root. It does so before the hook `stopped`, so no mount guards the disk. NFS checks
the owner at each write, so the guest, which runs on at its source, can no longer write.

With `control`, the destination has that socket too. Other arguments: `libvirt11`; `kernel`, to fail instead
on a kernel that a neighbour with another user has booted from; `label`, to give the disk the
relabel='no' that 0.2.0 added; `virsh`, for libvirt's own migration."""

import contextlib
import shutil
import socket
import sys

import libvirt
from rounds_lab import CONTROL as IS_CONTROL

from domains import disk, xml
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import wait_for
from owners_lab import run
from small import A, B, MIGRATE, attempt, hosts_running, image, logged, soon, start_drain, var_lib
from tiny import KERNEL
from virt import move_files

CONSOLE = """<serial type='unix'><source mode='connect' path='/var/lib/consoles/web.sock'>
    <reconnect enabled='yes' timeout='5'/></source></serial>"""
AS_ROOT = "<seclabel type='static' model='dac' relabel='yes'><label>+0:+0</label></seclabel>"
LABEL = "<seclabel model='dac' relabel='no'/>"


def listen(lab, host):
    listener = socket.socket(socket.AF_UNIX)
    (folder := var_lib(lab, host) / "consoles").mkdir()
    with contextlib.chdir(folder):  # the whole path is too long
        listener.bind("web.sock")
    listener.listen()
    return listener


def with_kernel(lab, host, definition):
    folder = var_lib(lab, host) / "libvirt/boot"
    folder.mkdir(exist_ok=True)
    shutil.copy(next(KERNEL.glob("boot/vmlinuz-*")), folder / "vmlinuz")
    kernel = "<kernel>/var/lib/libvirt/boot/vmlinuz</kernel></os>"
    return definition.replace("</os>", kernel).replace(">32<", ">128<")


def case(lab, fleet):
    file = image(lab.layout.guests / "nfs/web.raw")
    file.chmod(0o600)
    devices = disk(file)
    if "label" in sys.argv:
        shutil.chown(file, QEMU_USER_ID)
        devices = devices.replace(f"{file}'/>", f"{file}'>{LABEL}</source>")
    fleet.listeners = [listen(lab, host) for host in ([A, B] if IS_CONTROL else [A])]
    if "kernel" in sys.argv:
        neighbour = with_kernel(lab, B, xml("neighbour", "" if IS_CONTROL else AS_ROOT))
        fleet.connection(B).createXML(neighbour, libvirt.VIR_DOMAIN_START_PAUSED)
        fleet.connection(A).defineXML(with_kernel(lab, A, xml("web", devices=devices))).create()
    else:
        fleet.start(A, "web", devices=devices + CONSOLE)
    assert file.stat().st_uid == QEMU_USER_ID, "libvirt sets no owners"
    wait_for(lambda: fleet.running().get("web") == A)
    file.chmod(0o4600)  # any change of owner clears that first bit, even one that is undone

    if "virsh" in sys.argv:
        with contextlib.suppress(libvirt.libvirtError):
            flags = MIGRATE | libvirt.VIR_MIGRATE_UNSAFE
            fleet.domain(A, "web").migrateToURI3(fleet.uris[B], {}, flags)
    else:
        print("the dry run:", attempt(lab, "drain", "r01", "--dry-run")[0])
        drain = start_drain(lab, "r01")
        wait_for(lambda: drain.poll() is not None or "aborted: " in fleet.log(A))
        attempt(lab, "drains", "cancel")
        drain.wait(120)
        logged(fleet, A, "aborted: ")
        wait_for(lambda: not move_files(lab))
    soon(lambda: file.stat().st_uid == QEMU_USER_ID, 5)
    (host,), owner = hosts_running(fleet, "web"), file.stat().st_uid
    has_changed = owner != QEMU_USER_ID or not file.stat().st_mode & 0o4000
    return has_changed, f"web runs on {host}. Its disk is user {owner}'s; changed: {has_changed}"


run(case, allow=["/var/lib/consoles", "source/seclabel"])

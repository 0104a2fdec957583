"""The destination runs `db`. That has a disk for its next boot (`attach-disk --config`), and serves a backup
on a socket. Two domains arrive: one with that disk, and one with a serial port on that socket. Both must be
refused. With `control`, the disk is that of a shut-off domain, and the socket that of db's serial port."""

from guards_lab import IS_CONTROL, on

from domains import disk, xml
from harness import wait_for
from small import CONFIG, A, B, drain, image, run

SOCKET = "/var/lib/libvirt/qemu/db-backup.sock"
SERIAL = f"<serial type='unix'><source mode='bind' path='{SOCKET}'/></serial>"


def case(lab, fleet):
    first = disk(image(lab.layout.guests / "system.img"))
    second = disk(image(lab.layout.guests / "data.img")).replace("vda", "vdb")
    db = fleet.start(B, "db", devices=first + SERIAL * IS_CONTROL)
    if IS_CONTROL:
        fleet.connection(B).defineXML(xml("stopped", devices=second))
    else:
        db.attachDeviceFlags(second, CONFIG)
        server = f"<server transport='unix' socket='{SOCKET}'/>"
        db.backupBegin(f"<domainbackup mode='pull'>{server}</domainbackup>", None)
    before = on(lab, B, SOCKET).stat()
    fleet.start(A, "other", devices=second)
    fleet.start(A, "d", devices=SERIAL)
    wait_for(lambda: len(lab.vms()) == 3)
    status, said = drain(lab, "r01")
    print(f"the drain exited with {status}: {said}")
    has_disk = bool(fleet.copy(B, "other"))
    has_socket = (
        bool(fleet.copy(B, "d")) and on(lab, B, SOCKET).stat().st_ctime_ns != before.st_ctime_ns
    )
    return (
        has_disk or has_socket,
        f"an arrival has db's disk: {has_disk}; has replaced db's socket: {has_socket}",
    )


run(case, hosts=(1, 1))

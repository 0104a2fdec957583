"""A destination's libvirt sets the owners of all of a domain's files at once, and gives the disks to
root if one fails. It needs a lock on each disk for that."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

import pytest
from gangway_lab import processes
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import needs_root, wait_for
from test_domain_owners import SOURCE, Guest, fleet_with_owners, restart_libvirtd
from test_moved_disks import THERE, image, move, qcow2
from virt import libvirtd_of, move_files

pytestmark = [needs_root, pytest.mark.long]

CONSOLE = "<serial type='unix'><source mode='connect' path='/var/lib/consoles/web'/></serial>"


def listen(lab, host):
    listener = socket.socket(socket.AF_UNIX)
    (folder := lab.layout.host(host).libvirt / "lib/consoles").mkdir()
    with contextlib.chdir(folder):  # the whole path is too long
        listener.bind("web")
    listener.listen()
    return listener


def test_a_host_that_could_not_label_a_file_is_not_asked_to(lab):
    fleet = fleet_with_owners(lab, allow=["/var/lib/consoles"])
    disk = image(lab, "web")
    with listen(lab, SOURCE):
        fleet.start(SOURCE, "web", devices=qcow2(disk) + CONSOLE)
        fleet.wait_until_listed({"web": SOURCE})
        disk.chmod(0o4600)  # any change of owner clears that first bit
        for options in ["--dry-run"], []:
            done = lab.gangway("vm", "move", "web", "--to", THERE, *options, status=3)
            assert "no file /var/lib/consoles/web" in " ".join((done.stdout + done.stderr).split())
        with listen(lab, "r02-h02"):
            fleet.restart(["r02-h02"])
            fleet.drain("r01")
    assert fleet.copy("r02-h02", "web").state == "running"
    assert disk.stat().st_mode & 0o7777 == 0o4600


def test_the_disks_get_their_owner_back_after_a_failure_that_nothing_foretold(lab):
    pipes = ["devices/console[pipe]", "devices/serial[pipe]"]
    fleet = fleet_with_owners(lab, allow=["/var/lib/consoles", *pipes])
    disks = [image(lab, "web"), image(lab, "tools")]
    medium = qcow2(disks[1]).replace("'vda'", "'vdb'").replace("</disk>", "<readonly/></disk>")
    log = "<serial type='pipe'><source path='/var/lib/consoles/log'/></serial>"
    for host in SOURCE, THERE:
        (file := lab.layout.host(host).libvirt / "lib/consoles/log").parent.mkdir()
        file.touch()
    fleet.start(SOURCE, "web", devices=qcow2(disks[0]) + medium + log)
    fleet.wait_until_listed({"web": SOURCE})
    fleet.start(THERE, "neighbour", devices=log)  # libvirt heeds only a count that it has stamped
    os.setxattr(file, "trusted.libvirt.security.ref_dac", b"garbled", os.XATTR_REPLACE)

    drain = lab.start_drain("r01")  # no other host has that file
    wait_for(lambda: "malformed refcount" in fleet.log(SOURCE), 30)
    lab.gangway("drains", "cancel")
    drain.wait(120)
    wait_for(lambda: not move_files(lab))
    wait_for(lambda: [disk.stat().st_uid for disk in disks] == [QEMU_USER_ID] * 2, 10)


@pytest.mark.parametrize("fault", ["hangs", "is down"])
def test_a_former_source_does_not_keep_the_guest_from_starting_while_its_libvirtd(lab, fault):
    fleet = fleet_with_owners(lab)
    guest = Guest(lab, fleet, "db")
    with guest.held("resumed"):
        there = guest.qemu(at_source=False)[1]
        if fault == "hangs":
            processes.freeze([libvirtd_of(lab, SOURCE)])
        else:
            lab.command("strike", "kill-libvirtd", SOURCE)
    lab.command("strike", "kill", SOURCE)  # the next daemon guards the copy that it finds
    before = len(fleet.log(SOURCE))
    lab.command("undo", "kill")
    wait_for(lambda: "will try again: " in fleet.log(SOURCE)[before:])
    lock = f":{guest.disk.stat().st_ino} 1 1\n"  # each try takes it for a moment
    try:
        wait_for(lambda: lock not in Path("/proc/locks").read_text(), 10)
    finally:
        if fault == "hangs":
            restart_libvirtd(lab, fleet, SOURCE)  # or else the lab would not end
    assert fleet.copy(there, "db").state == "running"
    guest.assert_kept_its_disk()


def test_the_next_libvirtd_removes_a_mount_that_the_hook_has_left(lab):
    """The lab gives each libvirtd new mounts, so the hook is called here as libvirt calls it."""
    fleet = fleet_with_owners(lab)
    fleet.start(SOURCE, "web", devices=qcow2(disk := image(lab, "web")))
    move(lab, "web")
    script = f"""hooks=/etc/libvirt/hooks; mark=/run/libvirt/gangway-spare/1234
        state() {{ [ -w {disk} ] && echo writable || echo read-only; }}
        mkdir -p $mark; ln -s {disk} $mark/0
        echo '  <uuid>1234</uuid>' | $hooks/qemu.d/gangway-move web stopped end -; state
        $hooks/daemon.d/gangway-move - reload begin SIGHUP; state
        $hooks/daemon.d/gangway-move - start - start; state"""
    said = subprocess.check_output([lab.layout.host(SOURCE).enter, "sh", "-ec", script], text=True)
    assert said.split() == ["read-only", "read-only", "writable"]

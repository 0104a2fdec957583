"""virtlockd on each host of a lab, with one shared lockspace, as `gangway doctor` advises."""

import contextlib
import fcntl
import os
import struct
import subprocess

from harness import wait_for

LOCK = "hhqqi"  # struct flock


@contextlib.contextmanager
def lock_manager(fleet):
    """Yields a function that counts the leases that are held. It restarts each libvirtd."""
    lab = fleet.lab
    lockspace = lab.layout.guests / "lockspace"
    lockspace.mkdir(parents=True)
    with contextlib.ExitStack() as at_end:
        for host in fleet.uris:
            files = lab.layout.host(host)
            with open(files.libvirt / "etc/qemu.conf", "a") as settings:
                settings.write('lock_manager = "lockd"\n')
            (files.libvirt / "etc/qemu-lockd.conf").write_text(
                f'file_lockspace_dir = "{lockspace}"\n'
            )
            daemon = at_end.enter_context(subprocess.Popen([files.enter, "/usr/sbin/virtlockd"]))
            at_end.callback(daemon.kill)
            wait_for((files.libvirt_run / "libvirt/virtlockd-sock").exists)
            lab.command("strike", "kill-libvirtd", host)
        lab.command("undo", "kill-libvirtd")
        for host in fleet.uris:
            fleet.wait_for_libvirtd(host)
        yield lambda: sum(map(_is_locked, lockspace.iterdir()))


def _is_locked(path):
    question = struct.pack(LOCK, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        return struct.unpack(LOCK, fcntl.fcntl(file, fcntl.F_GETLK, question))[0] != fcntl.F_UNLCK
    return False

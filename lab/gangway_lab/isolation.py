"""Takes as much isolation as this machine allows: root's namespaces, a user namespace, or none."""

import contextlib
import os
import resource
import tempfile
from dataclasses import dataclass

from . import linux, network
from .disks import LoopDisk
from .errors import LabError


@dataclass(frozen=True)
class Isolation:
    namespaces: bool
    root: bool  # really, and not only in a user namespace

    def loop_devices(self):
        return self.root and LoopDisk.available()


def enter(private_mounts, allow_namespaces=True):
    """Root may leave its mounts for all to see. The caller must have only one thread."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    both = linux.NEW_NETWORK | linux.NEW_MOUNTS
    if allow_namespaces and _works(both):
        linux.unshare(both if private_mounts else linux.NEW_NETWORK)
        return Isolation(namespaces=True, root=True)
    if allow_namespaces and _works(both | linux.NEW_USERS):
        linux.unshare(both | linux.NEW_USERS)
        return Isolation(namespaces=True, root=False)
    return Isolation(namespaces=False, root=False)


def _works(flags):
    """Tries in a child, since there is no way back out of a user namespace."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    status = 1
    try:
        with contextlib.suppress(OSError, LabError):
            linux.unshare(flags)
            network.probe()
            status = 0
    finally:
        os._exit(status)


def provide_memory(directory, may_mount):
    """Makes `directory` lead to a tmpfs."""
    if not may_mount:
        directory.symlink_to(tempfile.mkdtemp(prefix="gangway-lab-", dir="/dev/shm"))
        return
    directory.mkdir()
    linux.mount("gangway-lab", directory, "tmpfs", "size=100%,mode=755")

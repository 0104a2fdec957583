"""Gives hosts a file system for /etc/libvirt that is small enough to fill."""

import contextlib
import os
import shutil
import subprocess

from common import ask
from harness import wait_for


@contextlib.contextmanager
def small_etc(lab, fleet, hosts):
    """Yields the name of a file in each."""
    folders = [lab.layout.host(host).libvirt / "etc" for host in hosts]
    try:
        for host, etc in zip(hosts, folders):
            for fault in ("kill", "kill-libvirtd"):
                lab.command("strike", fault, host)
            shutil.copytree(etc, copy := etc.with_name("etc-copy"), symlinks=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "etc", etc], check=True)
            shutil.copytree(copy, etc, symlinks=True, dirs_exist_ok=True)
        lab.command("undo")
        for host in hosts:
            fleet.wait_for_libvirtd(host)
        wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
        yield [etc / "filler" for etc in folders]
    finally:
        for etc in folders:
            subprocess.run(["umount", "-l", etc])


def fill(file, but=0):
    with contextlib.suppress(OSError):
        file.write_bytes(bytes(4 << 20))
    os.truncate(file, file.stat().st_size - but)

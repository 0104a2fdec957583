"""Takes a libvirt host's whole system disk back in time, while the shared storage stays as it is."""

import subprocess
import sys

from disk_jobs import sh
from harness import wait_for


def _folders(lab, host):
    files = lab.layout.host(host)
    live = {"etc": files.libvirt / "etc", "lib": files.libvirt / "lib", "data": files.data_dir}
    return {folder: lab.folder / f"old-{host}-{name}" for name, folder in live.items()}


def save_disk(lab, host):
    def has_copied(folder, copy):  # it fails if a daemon renames a file meanwhile
        sh("rm", "-rf", copy)
        return subprocess.run(["cp", "-aT", folder, copy]).returncode == 0

    for folder, copy in _folders(lab, host).items():
        wait_for(lambda: has_copied(folder, copy))


def go_back(lab, host):
    """Gives a host that is off the disk that was saved."""
    for folder, copy in _folders(lab, host).items():
        sh("find", folder, "-mindepth", "1", "-delete")
        sh("cp", "-aT", copy, folder)
        sh("sync", "-f", folder)


def cut_power_and_go_back(lab, fleet, host):
    """The host returns with the disk that was saved, unless the script has the argument `control`."""
    fleet.cut_power(host)
    if "control" not in sys.argv:
        go_back(lab, host)
    lab.command("undo")
    fleet.wait_for_libvirtd(host)

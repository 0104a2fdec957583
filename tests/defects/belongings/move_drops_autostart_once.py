"""A move drops `virsh autostart --once` (libvirt 11.3). No fault is needed.

The control uses plain `virsh autostart`.
"""

# Slow: it needs libvirt 11.3, which `tests/libvirt/backports` fetches and CI lacks.

import subprocess

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run, use_libvirt_11, within
from domains import Fleet
from harness import wait_for
from virt import move_files

use_libvirt_11()


def case(lab):
    fleet = Fleet(lab)
    fleet.start(SOURCE, "web")
    virsh = [lab.layout.host(SOURCE).enter, "virsh", "-c", "qemu:///system"]
    subprocess.run([*virsh, "autostart", "web", *([] if CONTROL else ["--once"])], check=True)
    fleet.wait_until_listed({"web": SOURCE})
    status, _ = attempt(lab, "drain", "r01", "--max-pause", "60s")
    wait_for(lambda: not move_files(lab))

    (host,) = fleet.copies("web")
    fleet.cut_power(host, confirm=False)
    lab.command("undo")
    fleet.wait_for_libvirtd(host)
    if not within(20, lambda: fleet.copy(host, "web").state == "running"):
        raise Bug(f"the drain exited with {status}, and web is not started when {host} next boots")
    return f"web is started when {host} next boots"


run(case)

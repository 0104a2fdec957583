"""Each host has its own copy of a block device that a domain reads. After a dry run, the destination's idle
copy gets new content. The drain moves the guest onto it, and calls the rack safe.

A device's digest is kept for ten minutes, by its number alone, and a move takes the dry run's.
With `control` there is no dry run, and the drain refuses.
"""

import os
import subprocess

from rounds_lab import CONTROL

from common import attempt
from harness import wait_for
from small import A, B, drain, hosts_running, image, run, var_lib

DEVICE = "/var/lib/base"
DISK = f"""<disk type='block'><driver name='qemu' type='raw'/><readonly/>
    <source dev='{DEVICE}'/><target dev='vda' bus='virtio'/></disk>"""


def case(lab, fleet):
    devices = {}
    for host in A, B:
        file = image(lab.folder / f"{host}.img", b"old")
        loop = subprocess.check_output(["losetup", "--find", "--show", file], text=True).strip()
        devices[host] = os.open(loop, os.O_RDWR | os.O_SYNC)
        subprocess.run(["losetup", "--detach", loop], check=True)  # it goes once it is closed
        (var_lib(lab, host) / "base").symlink_to(loop)
    fleet.configure([A, B], "guests", allow=[DEVICE])
    fleet.start(A, "web", devices=DISK)
    fleet.wait_until_listed({"web": A})
    if not CONTROL:
        wait_for(lambda: attempt(lab, "drain", "r01", "--dry-run")[0] == 0)
    os.pwrite(devices[B], b"new", 0)
    status, said = drain(lab, "r01")
    (host,) = hosts_running(fleet, "web")
    content = os.pread(devices[host], 3, 0)
    return content != b"old", f"web reads {content} on {host}; exit {status}: {said}"


run(case, hosts=(1, 1))

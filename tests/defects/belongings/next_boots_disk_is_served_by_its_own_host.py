"""A running domain has a writable disk for its next boot, which its own host serves on 127.0.0.1. The
other host serves other data there. The drain exits with 0, and the domain then boots from the other
host's disk. No fault is needed. A domain that is shut off, or has that disk now, is refused.

`read_definition()` looks for obstacles in the live XML alone. With `control` both serve one file.
"""

import contextlib
import subprocess

from rounds_lab import CONTROL

from nbd import ALLOW
from next_boot_lab import boot_sector, boots_from_another_disk
from small import A, B, image, run
from virt import libvirtd_of

DISK = """<disk type='network'><driver name='qemu' type='raw'/><target dev='vda' bus='virtio'/>
    <source protocol='nbd'><host name='127.0.0.1' port='10809'/></source></disk>"""


def case(lab, fleet):
    with contextlib.ExitStack() as servers:
        for host in A, B:
            owner = A if CONTROL else host
            file = image(lab.folder / f"{owner}.img", boot_sector(owner))
            on_host = ["nsenter", "--net", f"--target={libvirtd_of(lab, host)}"]
            serve = ["qemu-nbd", "--persistent", "--bind=127.0.0.1", "--image-opts"]
            options = f"driver=file,locking=off,filename={file}"
            servers.callback(subprocess.Popen([*on_host, *serve, options]).kill)
        return boots_from_another_disk(lab, fleet, DISK)


run(case, hosts=(1, 1), allow=ALLOW)

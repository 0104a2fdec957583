"""A domain reads a block device, and the only destination has another at that path. The dry run passes it,
and the move refuses. With `control` the two have the same content.
"""

import subprocess

from rounds_lab import CONTROL

from common import attempt
from harness import wait_for
from small import A, B, drain, image, run, var_lib

DEVICE = "/var/lib/base"
DISK = f"""<disk type='block'><driver name='qemu' type='raw'/><readonly/>
    <source dev='{DEVICE}'/><target dev='vda' bus='virtio'/></disk>"""


def case(lab, fleet):
    devices = []
    for host in A, B:
        file = image(lab.folder / f"{host}.img", b"" if CONTROL else host.encode())
        loop = subprocess.check_output(["losetup", "--find", "--show", file], text=True).strip()
        devices.append(open(loop))
        subprocess.run(["losetup", "--detach", loop], check=True)  # it goes once it is closed
        (var_lib(lab, host) / "base").symlink_to(loop)
    fleet.configure([A, B], "guests", allow=[DEVICE])
    fleet.start(A, "web", devices=DISK)
    fleet.wait_until_listed({"web": A})

    def dry_run():
        answer = attempt(lab, "drain", "r01", "--dry-run")
        return "repeat the dry run" not in answer[1] and answer

    status, said = wait_for(dry_run)
    if CONTROL:
        return status != 0 or drain(lab, "r01")[0] != 0, said
    return "with other content" not in said, said


run(case, hosts=(1, 1))

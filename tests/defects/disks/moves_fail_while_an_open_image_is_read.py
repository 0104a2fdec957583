"""A running domain has a large medium open, and each host has a true copy. Its moves fail while the copies
are read, and the drain counts that as no progress. With `control` the medium is small.
"""

# Slow: both hosts read 40 GiB of zeros

import os

from rounds_lab import CONTROL

from common import attempt
from owners_lab import run
from small import A, B, image, var_lib

MEDIUM = "/var/lib/libvirt/images/large.iso"
DRIVE = f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
    <source file='{MEDIUM}'/><target dev='hda' bus='ide'/></disk>"""


def case(lab, fleet):
    for host in A, B:
        copy = image(var_lib(lab, host) / MEDIUM.removeprefix("/var/lib/"), b"a medium")
        os.truncate(copy, 8 << 20 if CONTROL else 40 << 30)
    fleet.start(A, "web", devices=DRIVE)
    fleet.wait_until_listed({"web": A})
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=600)
    failures = fleet.log(A).count("is still being read")
    return status != 0 or failures > 0, f"exit {status}, after {failures} failures: {said[-600:]}"


run(case, hosts=(1, 1), allow=[MEDIUM])

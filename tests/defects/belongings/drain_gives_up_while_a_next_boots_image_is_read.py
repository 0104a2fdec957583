"""A running domain has a large medium for its next boot, and each host has a true copy. The drain
gives up while the copies are being read. It says only that the source "has not started its move",
or, after several aborts, that every host is unreachable or has failed. No fault is needed.

The destination begins to read only once the source has ended, and inside a move, which is aborted
after 10 s. None of the reading counts as progress. It shows if a host needs over a minute for the
file. With `control` the medium is small.
"""

# Slow: both hosts read 40 GiB of zeros

import os

from rounds_lab import CONTROL

from common import attempt
from domains import xml
from small import A, B, image, run, var_lib

MEDIUM = "/var/lib/libvirt/images/large.iso"
DRIVE = f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
    <source file='{MEDIUM}'/><target dev='hda' bus='ide'/></disk>"""


def case(lab, fleet):
    for host in A, B:
        copy = image(var_lib(lab, host) / MEDIUM.removeprefix("/var/lib/"), b"a medium")
        os.truncate(copy, 1 << 20 if CONTROL else 40 << 30)
    uuid = fleet.start(A, "web").UUIDString()
    fleet.connection(A).defineXML(xml("web", f"<uuid>{uuid}</uuid>", DRIVE))
    fleet.wait_until_listed({"web": A})
    print(*attempt(lab, "drain", "r01", "--dry-run"))
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=600)
    print(said[-1500:])
    return status != 0, f"the drain exited with {status}; web is on {list(fleet.copies('web'))}"


run(case, hosts=(1, 1), allow=[MEDIUM])

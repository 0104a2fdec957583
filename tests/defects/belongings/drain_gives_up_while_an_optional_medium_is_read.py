"""A running domain has a large, optional medium for its next boot, and each host has a true copy. The
drain gives up while the copies are being read. No fault is needed.

`NextBoot` has such a medium compared in full, but gives it no need `content`, by which alone `CopyGate`
finds what to wait for. With `control` the medium is not optional.
"""

# Open: a drain does not wait for the reading of a next boot's optional medium.
# Breaks: B5
# Slow: both hosts read 40 GiB of zeros

import os

from rounds_lab import CONTROL

from common import attempt
from domains import xml
from small import A, B, image, run, var_lib

MEDIUM = "/var/lib/libvirt/images/large.iso"
POLICY = "" if CONTROL else "startupPolicy='optional'"
DRIVE = f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
    <source file='{MEDIUM}' {POLICY}/><target dev='hda' bus='ide'/></disk>"""


def case(lab, fleet):
    for host in A, B:
        copy = image(var_lib(lab, host) / MEDIUM.removeprefix("/var/lib/"), b"a medium")
        os.truncate(copy, 40 << 30)
    uuid = fleet.start(A, "web").UUIDString()
    fleet.connection(A).defineXML(xml("web", f"<uuid>{uuid}</uuid>", DRIVE))
    fleet.wait_until_listed({"web": A})
    print(*attempt(lab, "drain", "r01", "--dry-run"))
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=600)
    print(said[-1500:])
    return status != 0, f"the drain exited with {status}; web is on {list(fleet.copies('web'))}"


run(case, hosts=(1, 1), allow=[MEDIUM])

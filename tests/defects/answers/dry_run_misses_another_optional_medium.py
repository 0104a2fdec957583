"""A domain has an optional CD, and the only destination has other content at that path. The dry run passes
it, and the move refuses. With `control` that host lacks the file, which is allowed.
"""

from rounds_lab import CONTROL

from common import attempt
from small import A, B, image, run, var_lib

MEDIUM = "/var/lib/libvirt/images/tools.iso"
DRIVE = f"""<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>
    <source file='{MEDIUM}' startupPolicy='optional'/><target dev='hda' bus='ide'/></disk>"""


def case(lab, fleet):
    for host in [A] if CONTROL else [A, B]:
        image(var_lib(lab, host) / MEDIUM.removeprefix("/var/lib/"), host.encode())
    fleet.start(A, "web", devices=DRIVE)
    fleet.wait_until_listed({"web": A})
    status, said = attempt(lab, "drain", "r01", "--dry-run")
    return status != 0 if CONTROL else "with other content" not in said, said


run(case, hosts=(1, 1), allow=[MEDIUM])

"""A domain's UEFI variables are on NFS, in a folder that is reached by a symbolic link. A `chown -R`
has given that link to QEMU's user. No fault is struck. Only the destination's variables::expect() refuses
such a link. So the dry run passes, and the drain tries again and again until it gives up after
2 minutes. It then advises to bring a host back, or to free a disk.

With `control`, the link is root's. Another argument: `libvirt11`."""

import os

from rounds_lab import CONTROL as IS_CONTROL

from domains import xml
from gangway_lab.libvirt_host import QEMU_USER_ID
from harness import wait_for
from owners_lab import run
from small import A, attempt, logged, start_drain


def case(lab, fleet):
    link = lab.layout.guests / "nfs/nvram"
    link.with_name("nvram-2").mkdir(parents=True)
    link.symlink_to("nvram-2")
    if not IS_CONTROL:
        os.lchown(link, QEMU_USER_ID, QEMU_USER_ID)
    uefi = f"""<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
        <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{link}/web.fd</nvram></os>"""
    fleet.connection(A).defineXML(
        xml("web").replace(">32<", ">96<").replace("</os>", uefi)
    ).create()
    fleet.wait_until_listed({"web": A})

    planned = attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")[0]
    drain = start_drain(lab, "r01")
    failures = lambda: fleet.log(A).count("so it is not followed")
    wait_for(lambda: drain.poll() is not None or failures() >= 3)
    logged(fleet, A, "aborted")
    verdict = f"the dry run exits with {planned}, and {failures()} attempts fail on the link"
    return planned == 0 and failures() > 0, verdict


run(case)

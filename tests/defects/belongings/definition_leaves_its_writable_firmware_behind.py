"""A shut-off domain keeps its UEFI variables in a writable loader: its own copy of OVMF.fd, with no
<nvram>. The other host has an older copy at that path. `drain --move-definitions` exits with 0, and
the domain then boots without its variables. No fault is needed.

`belongings_of()` does not list a writable loader, so any file of that name will do. With `control`
the variables are an <nvram> in the same directory, and the definition stays.
"""

from pathlib import Path

from field_lab import CONTROL, DESTINATION, SOURCE, add_variable, has_variable, run

import libvirt
from domains import Fleet, xml
from harness import wait_for
from small import drain, image, var_lib
from virt import move_files

IMAGES = "/var/lib/libvirt/images"
CODE, FACTORY = (Path(f"/usr/share/OVMF/OVMF_{part}_4M.fd") for part in ("CODE", "VARS"))
SPLIT = f"<loader readonly='yes' type='pflash'>{CODE}</loader><nvram>{IMAGES}/web.fd</nvram>"
WHOLE = f"<loader readonly='no' type='pflash'>{IMAGES}/web.fd</loader>"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1), allow=[IMAGES])
    flash = lambda host: var_lib(lab, host) / "libvirt/images/web.fd"
    for host in SOURCE, DESTINATION:
        image(flash(host), FACTORY.read_bytes() + (b"" if CONTROL else CODE.read_bytes()), 0)
    add_variable(flash(SOURCE), "OwnBootEntry")
    firmware = SPLIT if CONTROL else WHOLE
    fleet.connection(SOURCE).defineXML(xml("web").replace("</os>", firmware + "</os>"))

    status, said = drain(lab, "r01", "--move-definitions")
    print(said)
    assert status in (0, 3), said
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("web")
    fleet.domain(host, "web").createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    is_whole = has_variable(flash(host), "OwnBootEntry")
    return is_whole, (
        f"the drain exited with {status}, and web boots on {host} "
        f"{'with' if is_whole else 'without'} its variables"
    )


run(case)

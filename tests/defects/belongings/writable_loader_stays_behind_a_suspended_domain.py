"""A suspended domain keeps its UEFI variables in a writable loader. The destination has an older copy
at that path, which the move leaves as it is. With `control` the variables are an <nvram>.
"""

from pathlib import Path

from field_lab import CONTROL, DESTINATION, SOURCE, add_variable, has_variable, run

import libvirt
from domains import Fleet, xml
from small import drain, image, var_lib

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
    text = xml("web").replace("</os>", (SPLIT if CONTROL else WHOLE) + "</os>")
    fleet.connection(SOURCE).defineXML(text).createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    fleet.wait_until_listed({"web": SOURCE})
    status, said = drain(lab, "r01")
    assert status == 0, said
    is_whole = has_variable(flash(DESTINATION), "OwnBootEntry")
    return is_whole, f"web has moved {'with' if is_whole else 'without'} its variables"


run(case)

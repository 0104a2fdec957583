"""A suspended UEFI domain is drained. QEMU writes the firmware's variables to the destination's
file only when the domain first runs there. The drain says "safe" although the only file with
them is in the drained rack. After a stop and a start, the guest has blank ones.
"""

# Open: expected to fail until this defect is fixed.

import time
from pathlib import Path

import libvirt
from domains import xml
from small import A, drain, image, run, var_lib

MARK = b"boot entries and keys of this guest"
EFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS.fd'/></os>"""


def case(lab, fleet):
    nvram = lambda host, name: var_lib(lab, host) / f"libvirt/qemu/nvram/{name}_VARS.fd"
    variables = bytearray(Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes())
    variables[0xC000 : 0xC000 + len(MARK)] = MARK
    names = ["suspended", "control"]
    for name in names:
        image(nvram(A, name), bytes(variables), 0)
        domain = fleet.connection(A).defineXML(
            xml(name).replace("</os>", EFI).replace(">32<", ">128<")
        )
        domain.createWithFlags(
            libvirt.VIR_DOMAIN_START_PAUSED
        )  # so that the firmware does not tidy the mark away
    fleet.wait_until_listed(dict.fromkeys(names, A))
    print("drain:", drain(lab, "r01"))
    hosts = fleet.running()
    if hosts["suspended"] == A:
        return False, "the domain was refused"
    fleet.domain(hosts["control"], "control").resume(), fleet.domain(
        hosts["control"], "control"
    ).suspend()
    for name in names:
        fleet.domain(hosts[name], name).destroy()
    time.sleep(3)
    has = {
        name: nvram(hosts[name], name).exists() and MARK in nvram(hosts[name], name).read_bytes()
        for name in names
    }
    print(
        "after a stop, the new host has its variables:", has, "(the control ran for a moment first)"
    )
    assert has["control"]
    return not has["suspended"], "the variables are " + (
        "at the destination" if has["suspended"] else "only on the drained host"
    )


run(case)

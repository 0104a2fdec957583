"""`drain --move-definitions` leaves the UEFI variables of a <os firmware='efi'> domain behind.

That is the XML of `virt-install --boot uefi`. On libvirt 9.0 its definition has no <nvram>.
No fault is needed. The control names the loader and <nvram> in the XML.
"""

import libvirt

from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    add_variable,
    attempt,
    has_variable,
    run,
    variables_file,
)
from domains import Fleet, xml
from harness import wait_for
from virt import move_files

NAMED = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def case(lab):
    fleet = Fleet(lab)
    text = xml("uefi").replace("machine='pc'", "machine='q35'")
    text = text.replace("</os>", NAMED) if CONTROL else text.replace("<os>", "<os firmware='efi'>")
    domain = fleet.connection(SOURCE).defineXML(text)
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)  # libvirt makes its file of variables
    domain.destroy()
    add_variable(variables_file(lab, SOURCE, "uefi"), "GuestsBootEntry")
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    assert "nvram/uefi_VARS.fd" in domain.XMLDesc()
    domain.destroy()
    assert has_variable(variables_file(lab, SOURCE, "uefi"), "GuestsBootEntry")

    status, _ = attempt(lab, "drain", "r01", "--move-definitions")
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("uefi")
    fleet.domain(host, "uefi").createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    if not has_variable(variables_file(lab, host, "uefi"), "GuestsBootEntry"):
        raise Bug(
            f"the drain exited with {status}, and uefi boots on {host} with factory variables"
        )
    return f"uefi is on {host}, with its variables"


run(case)

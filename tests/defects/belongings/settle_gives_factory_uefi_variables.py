"""`vm settle` defines a <os firmware='efi'> domain whose variables are on the lost host.

The source loses power in the pause. The control names the loader and <nvram> in the XML.
"""

import libvirt

from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    add_variable,
    attempt,
    drain_held,
    has_variable,
    last_error,
    run,
    variables_file,
    watch,
)
from domains import Fleet, xml
from harness import wait_for
from virt import move_files

NAMED = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def case(lab):
    fleet = Fleet(lab)
    text = xml("uefi").replace("machine='pc'", "machine='q35'").replace(">32<", ">128<")
    text = text.replace("</os>", NAMED) if CONTROL else text.replace("<os>", "<os firmware='efi'>")
    domain = fleet.connection(SOURCE).defineXML(text)
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    domain.destroy()
    add_variable(variables_file(lab, SOURCE, "uefi"), "GuestsBootEntry")
    watch(lab, "uefi")
    domain.create()
    fleet.wait_until_listed({"uefi": SOURCE})

    with drain_held(lab, "uefi", "paused") as (drain, end):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: not fleet.connection(end).listAllDomains() and move_files(lab) == {SOURCE})
    wait_for(lambda: last_error(lab, domain.UUIDString()))
    status, said = attempt(lab, "vm", "settle", "uefi", "--on", end)
    if fleet.copy(end, "uefi") is None and status != 0:
        assert "cannot be settled" not in said, "refused for another reason"
        return "`vm settle` refused to define it without its variables"
    fleet.domain(end, "uefi").createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    if not has_variable(variables_file(lab, end, "uefi"), "GuestsBootEntry"):
        raise Bug(
            f"`vm settle` exited with {status}, and uefi boots on {end} with factory variables"
        )
    return f"uefi is on {end}, with its variables"


run(case)

"""A running domain's definition names another file of UEFI variables, and a drain leaves that behind.

The administrator has prepared a new file for the next boot, as when keys are enrolled, or for
another build of OVMF. No fault is needed. The control has no drain.
"""

import libvirt
import shutil

from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    add_variable,
    attempt,
    has_variable,
    run,
    start_when_settled,
    variables_file,
)
from domains import Fleet, xml
from harness import wait_for
from virt import move_files

UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""


def case(lab):
    fleet = Fleet(lab)
    domain = fleet.connection(SOURCE).defineXML(xml("web").replace("</os>", UEFI))
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    shutil.copy(variables_file(lab, SOURCE, "web"), variables_file(lab, SOURCE, "web_new"))
    domain.resume()
    add_variable(variables_file(lab, SOURCE, "web_new"), "GuestsBootEntry")
    edited = domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE).replace("web_VARS", "web_new_VARS")
    fleet.connection(SOURCE).defineXML(edited)
    fleet.wait_until_listed({"web": SOURCE})

    status = None if CONTROL else attempt(lab, "drain", "r01", "--max-pause", "60s")[0]
    wait_for(lambda: not move_files(lab))
    (host,) = fleet.copies("web")
    fleet.domain(host, "web").destroy()
    assert start_when_settled(fleet.domain(host, "web"))
    if not has_variable(variables_file(lab, host, "web_new"), "GuestsBootEntry"):
        raise Bug(f"the drain exited with {status}, and web boots on {host} with factory variables")
    return f"web boots on {host}, with its variables"


run(case)

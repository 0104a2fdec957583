"""The move of a definition commits although the destination no longer has it.

While the source's libvirtd is slow, both hosts list the domain. Somebody undefines the new
duplicate, before the handover. The control leaves it alone.
"""

import libvirt

from ownership_lab import Bug, CONTROL, SOURCE, attempt, run
from domains import Fleet, xml
from harness import wait_for
from virt import move_files
from libvirt_relay import relay_calls

DESTINATION, BEGIN = "r02-h02", 302  # libvirt's procedure, in the source's last look


def case(lab):
    fleet = Fleet(lab)
    lab.gangway("cordon", "r02-h01")
    fleet.connection(SOURCE).defineXML(xml("web"))
    seen = []

    def undefine_first(procedure, message):
        if procedure == BEGIN and not seen:
            seen.append(libvirt.open(fleet.uris[DESTINATION]).lookupByName("web"))
            if not CONTROL:
                seen[0].undefine()
        return message

    relay_calls(lab, fleet, SOURCE, undefine_first)
    status, _ = attempt(lab, "drain", "r01", "--move-definitions")
    wait_for(lambda: not move_files(lab))
    assert seen
    if not fleet.copies("web"):
        raise Bug(f"the drain exited with {status} and reports web as moved, but no host has it")
    return f"web is defined on {list(fleet.copies('web'))}"


run(case)

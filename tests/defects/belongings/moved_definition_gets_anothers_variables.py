"""A shut-off domain is moved, and gets another domain's UEFI variables.

On each of two hosts a domain was made as "new" and then renamed, so each has its own
nvram/new_VARS.fd. One drain sends both to one host. It is a race that needs no fault. To force it,
the destination's libvirtd is up to 5 s slow with the first definition. The control drains the two
hosts one after the other.
"""

import threading

import libvirt
import time

from ownership_lab import Bug, CONTROL, add_variable, attempt, has_variable, run, variables_file
from domains import Fleet, xml
from harness import wait_for
from virt import move_files
from libvirt_relay import relay_calls

UEFI = """<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
    <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/></os>"""
NAMES, DESTINATION = {"r01-h01": "alices", "r01-h02": "bobs"}, "r02-h02"
DEFINE = 11  # libvirt's procedure


def case(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    lab.gangway("cordon", "r02-h01")
    for host, name in NAMES.items():
        domain = fleet.connection(host).defineXML(xml("new").replace("</os>", UEFI))
        domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
        domain.destroy()
        domain.rename(name)
        add_variable(variables_file(lab, host, "new"), name)

    held = {}

    def delay_first(procedure, message):
        """Other calls of that connection pass it, as they do in libvirtd."""
        if procedure == DEFINE and not held:
            held.update(message=message, until=time.monotonic() + 5, on=threading.get_ident())
            return b""
        is_due = held and (procedure == DEFINE or time.monotonic() > held["until"])
        if is_due and held["on"] == threading.get_ident():
            return held.pop("message", b"") + message
        return message

    relay_calls(lab, fleet, DESTINATION, delay_first)
    for place in NAMES if CONTROL else ["r01"]:
        attempt(lab, "drain", place, "--move-definitions", "--to", "r02")
    wait_for(lambda: not move_files(lab))
    assert held

    for name in NAMES.values():
        (host,) = fleet.copies(name)
        whose = [n for n in NAMES.values() if has_variable(variables_file(lab, host, "new"), n)]
        if whose != [name]:
            raise Bug(f"{name} was moved to {host}, and has the variables of {whose or 'nobody'}")
    return "each domain has its own variables"


run(case)

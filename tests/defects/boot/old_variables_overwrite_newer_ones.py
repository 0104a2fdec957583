"""A suspended domain arrives, and its destination's daemon dies just after Finish. The domain is resumed
by hand, and its firmware variables change. The next daemon must leave them alone."""

# Breaks: B4

import shutil
import struct
import threading

from domains import xml
from harness import wait_for
from relay import Relay
from small import A, B, B2, arriving_qemu, end_of, run, start_drain
from virt import has_no_job

FINISHED = struct.pack(">4I", 0x20008086, 1, 306, 1)  # how the reply to that call begins
NEWER = b"written after the move"


def case(lab, fleet):
    has_finished, has_died = threading.Event(), threading.Event()
    for host in B, B2:
        Relay(lab, host, lambda data: FINISHED in data and (has_finished.set(), has_died.wait()))
    variables = lab.layout.guests / "vars"
    shutil.copy("/usr/share/OVMF/OVMF_VARS.fd", variables)
    firmware = f"""<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>
        <nvram>{variables}</nvram></os>"""
    domain = fleet.connection(A).defineXML(xml("uefi").replace("</os>", firmware))
    domain.create()
    domain.suspend()
    fleet.wait_until_listed({"uefi": A})
    drain = start_drain(lab, "r01")
    wait_for(has_finished.is_set)
    host = arriving_qemu(lab, "uefi")[1]
    lab.command("strike", "kill", host)
    has_died.set()
    wait_for(lambda: has_no_job(fleet.domain(host, "uefi")))
    fleet.domain(host, "uefi").resume()
    fleet.domain(host, "uefi").suspend()
    with open(variables, "r+b") as file:
        file.seek(0x8000)
        file.write(NEWER)
    lab.command("undo", "kill")
    status, said = end_of(lab, drain)
    assert status == 0, said
    has_them = NEWER in variables.read_bytes()
    return not has_them, f"it has its newer variables: {has_them}"


run(case)

"""A suspended domain arrives, and its destination's daemon dies just after Finish. The domain is resumed
by hand, and its firmware variables change. The next daemon must leave them alone."""

# Breaks: B4

import os
import shutil

import libvirt
from domains import xml
from harness import wait_for
from small import A, B, B2, end_of, run, start_drain
from virt import incoming_qemus_held

NEWER = b"written after the move"


def has_no_job(domain):
    try:
        return domain.jobInfo()[0] == libvirt.VIR_DOMAIN_JOB_NONE
    except libvirt.libvirtError as error:
        if error.get_error_code() != libvirt.VIR_ERR_OPERATION_UNSUPPORTED:
            raise
        return False  # it tells nothing of an incoming migration's job


def case(lab, fleet):
    variables = lab.layout.guests / "vars"
    shutil.copy("/usr/share/OVMF/OVMF_VARS.fd", variables)
    firmware = f"""<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>
        <nvram>{variables}</nvram></os>"""
    domain = fleet.connection(A).defineXML(xml("uefi").replace("</os>", firmware))
    domain.create()
    domain.suspend()
    fleet.wait_until_listed({"uefi": A})
    run_dir = lambda host: lab.layout.host(host).run_dir
    # A FIFO in the place of a note's draft stops the daemon: one before Finish, and one after it.
    with incoming_qemus_held(lab) as is_held:
        drain = start_drain(lab, "r01")
        wait_for(is_held)
        (host,) = [each for each in (B, B2) if list(run_dir(each).glob("*/preparing"))]
        before = run_dir(host) / f"permitted-domains/{domain.UUIDString()}.finishing.new"
        os.mkfifo(before)
    wait_for((run_dir(host) / "uefi.arrival").exists)
    after = run_dir(host) / "uefi.arrival.new"
    os.mkfifo(after)
    before.read_bytes()
    finished = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_USER]
    wait_for(lambda: fleet.domain(host, "uefi").state() == finished)
    wait_for(lambda: has_no_job(fleet.domain(host, "uefi")))
    lab.command("strike", "kill", host)
    after.unlink()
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

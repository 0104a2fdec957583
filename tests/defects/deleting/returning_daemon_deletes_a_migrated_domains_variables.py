"""A destination's daemon dies in the move of a UEFI domain, which is aborted. The administrator takes
the domain there with `virsh migrate`. When the daemon is back, the domain must keep its variables.
With `control`, the daemon dies with no move open."""

# Breaks: B4 H1

import sys

import libvirt
from common import notes_on
from domains import xml
from harness import wait_for
from small import A, B, B2, MIGRATE, await_end_of_abort, run, start_drain
from test_domain_definitions import UEFI, variables_of
from test_domain_firmware import ENTRY, with_a_variable
from virt import incoming_qemus_held


def case(lab, fleet):
    own = variables_of(lab, A, "uefi")
    own.parent.mkdir(parents=True, exist_ok=True)
    own.write_bytes(with_a_variable())
    domain = fleet.connection(A).defineXML(
        xml("uefi").replace("</os>", UEFI).replace(">32<", ">128<")
    )
    domain.create()
    fleet.wait_until_listed({"uefi": A})
    wait_for(lambda: "BootOrder".encode("utf-16-le") in own.read_bytes(), 200)  # it has booted
    states = lambda: {host: copy.state for host, copy in fleet.copies("uefi").items()}
    if "control" in sys.argv:
        host = B
        lab.command("strike", "kill", host)
    else:
        with incoming_qemus_held(lab) as is_held:  # later, its move file would keep virsh out
            drain = start_drain(lab, "r01")
            wait_for(is_held)
            (host,) = [each for each in (B, B2) if notes_on(lab, each, "preparing")]
            lab.command("strike", "kill", host)
            lab.gangway("drains", "cancel")
        drain.wait(120)
        arriving = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION]
        wait_for(lambda: fleet.domain(host, "uefi").state() == arriving)
        fleet.domain(host, "uefi").destroy()
        await_end_of_abort(lab, fleet, "uefi")
    domain.migrateToURI3(fleet.uris[host], {}, MIGRATE)
    wait_for(lambda: states() == {host: "running"})
    file = variables_of(lab, host, "uefi")
    wait_for(lambda: ENTRY in file.read_bytes())
    lab.command("undo", "kill")
    wait_for(lambda: fleet.running() == {"uefi": host})
    exists = file.exists()
    moved = fleet.domain(host, "uefi")
    moved.destroy()
    moved.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    has_it = ENTRY in file.read_bytes()
    return (
        not has_it,
        f"the running domain's file existed: {exists}; its next boot has its variables: {has_it}",
    )


run(case)

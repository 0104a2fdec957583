"""`virsh migrate --dname` leaves the old definition behind, and somebody starts it. Two hosts then run one
domain, which must give the event `doubled`. With `control`, the migration keeps the name."""

# Breaks: H1

import sys

import libvirt
from common import ask
from harness import wait_for
from small import A, B, MIGRATE, run, soon


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    name = "web" if "control" in sys.argv else "web2"
    flags = MIGRATE & ~libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
    domain.migrateToURI3(fleet.uris[B], {"destination_name": name}, flags)
    wait_for(lambda: fleet.running() == {name: B})
    domain.create()
    assert fleet.domain(B, name).UUIDString() == domain.UUIDString()
    doubled = soon(lambda: ask(lab, "status")["doubled_guests"], 120)
    if not doubled:
        return True, f"nothing is doubled; running: {fleet.running()}"
    wait_for(lambda: any(event["kind"] == "doubled" for event in ask(lab, "events")))
    said = wait_for(lambda: lab.vms()[name]["last_error"])
    domain.destroy()
    has_ended = soon(lambda: not ask(lab, "status")["doubled_guests"], 120)
    is_right = A in said and B in said and has_ended
    return not is_right, f"doubled: {doubled}; {said}; that has ended: {has_ended}"


run(case)

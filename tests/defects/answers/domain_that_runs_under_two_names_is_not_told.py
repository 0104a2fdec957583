"""`virsh migrate --dname` leaves the old definition behind, and somebody starts it. Two hosts then run one
domain, which must give the event `doubled`. With `control`, the migration keeps the name."""

# Open: records go by name, and nothing compares the UUIDs of two that run.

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
    doubled = soon(lambda: ask(lab, "status")["doubled_guests"], 60)
    return not doubled, f"doubled: {doubled}; running: {fleet.running()}"


run(case)

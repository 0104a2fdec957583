"""A drain reaches a running domain in the downtime of a `virsh migrate` to another host of the same
rack. It must move the domain from there. With `control`, that migration has ended before."""

# Breaks: E6 H6

import sys
import threading

import libvirt
from common import attempt
from domains import disk
from harness import wait_for
from small import A, A2, MIGRATE, end_of, held_at, image, run, start_drain, with_breakpoints


def case(lab, fleet):
    def migrate(source, destination):
        domain = libvirt.open(fleet.uris[source]).lookupByName("db")
        domain.migrateToURI3(fleet.uris[destination], {}, MIGRATE | libvirt.VIR_MIGRATE_UNSAFE)

    def has_tried():
        return '"ABORTED"' in attempt(lab, "drains", "report", "--json")[1]

    with_breakpoints(lab, "db")
    fleet.start(A2, "db", devices=disk(image(lab.layout.guests / "db.raw")))
    migrate(A2, A)  # any earlier move will do
    fleet.wait_until_listed({"db": A})
    owner = threading.Thread(target=migrate, args=(A, A2))
    with held_at(lab, "db", "committed") as arrive:  # just before it runs on A2
        owner.start()
        arrive()
        if "control" not in sys.argv:
            drain = start_drain(lab, "r01")
            wait_for(has_tried)
    owner.join()
    if "control" in sys.argv:
        drain = start_drain(lab, "r01")
    status, said = end_of(lab, drain)
    states = {host: copy.state for host, copy in fleet.copies("db").items()}
    return status != 0, f"the drain exited with {status}: {said}; libvirt has {states}"


run(case, hosts=(2, 2))

"""A transient domain has a qcow2 overlay on a pool's block volume. Its host loses power, and returns.
The domain must run there again. With `control`, the domain is persistent."""

import sys

from block_pool import DISK, shared_pool
from disk_jobs import overlay_on, publish_label
from domains import xml
from small import A, run, soon


def case(lab, fleet):
    overlay = lab.layout.guests / "db.top"
    with shared_pool(lab, fleet) as volume:
        definition = xml("db", devices=DISK.format(volume))
        if "control" in sys.argv:
            domain = fleet.connection(A).defineXML(definition)
            domain.create()
        else:
            domain = fleet.connection(A).createXML(definition)
        fleet.wait_until_listed({"db": A})
        pool = fleet.connection(A).storagePoolLookupByName("san")
        fleet.connection(A).storagePoolDefineXML(pool.XMLDesc()).setAutostart(1)
        overlay_on(domain, overlay)
        publish_label(lab, "db", "first")
        fleet.cut_power(A)
        lab.command("undo")
        trouble = lambda: lab.vms()["db"]["last_error"]
        runs = lambda: "running" in [copy.state for copy in fleet.copies("db").values()]
        soon(runs, 70)
        return not runs(), f"it runs: {runs()}; {trouble()}"


run(case)

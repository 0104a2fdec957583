"""A transient domain has a qcow2 overlay on a pool's block volume, and a drain moves it. Its new host loses power,
and returns. The domain must run again. With `control`, it is not moved, and its first host loses power."""

# Open: a host trusts the store's definition over a block volume only if the domain has never left it.
# Breaks: H4

import sys

from block_pool import DISK, shared_pool
from disk_jobs import overlay_on, publish_label
from domains import xml
from harness import wait_for
from small import A, drain, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    with shared_pool(lab, fleet) as volume:
        domain = fleet.connection(A).createXML(xml("db", devices=DISK.format(volume)))
        fleet.wait_until_listed({"db": A})
        overlay_on(domain, lab.layout.guests / "db.top")
        publish_label(lab, "db", "first")
        if "control" not in sys.argv:
            status, said = drain(lab, "r01")
            assert status == 0, said
        (host,) = hosts_running(fleet, "db")
        pool = fleet.connection(host).storagePoolLookupByName("san")
        fleet.connection(host).storagePoolDefineXML(pool.XMLDesc()).setAutostart(1)
        lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
        fleet.cut_power(host)
        lab.command("undo")
        fleet.wait_for_libvirtd(host)
        wait_for(lambda: hosts_running(fleet, "db") or "block" in note_on(lab, "db"), 90)
        hosts = soon(lambda: hosts_running(fleet, "db"), 10)
        return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)

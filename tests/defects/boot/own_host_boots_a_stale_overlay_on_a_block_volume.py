"""A transient domain's disk is a pool's volume that is a block device. A backup puts a qcow2 overlay on it, and
ends with `virsh blockcommit --active --pivot` while the host's daemon is stalled. The guest goes on writing to the
volume. The host loses power, and returns. It must not boot the stale overlay.
With `control`, the daemon is not stalled. With `file`, the volume is a file."""

# Open: a transient domain has no definition but the store's, and a block device has no time of change.

# Breaks: B3 B4

import sys

import libvirt
from block_pool import DISK, shared_pool
from disk_jobs import counts, overlay_on, pivot, publish_label, top_of, works
from domains import xml
from harness import wait_for
from small import A, run
from test_restart_gate import hosts_running


def case(lab, fleet):
    overlay = lab.layout.guests / "db.backup"
    with shared_pool(lab, fleet) as volume:
        domain = fleet.connection(A).createXML(xml("db", devices=DISK.format(volume)))
        fleet.wait_until_listed({"db": A})
        pool = fleet.connection(A).storagePoolLookupByName("san")
        fleet.connection(A).storagePoolDefineXML(pool.XMLDesc()).setAutostart(1)
        overlay_on(domain, overlay)
        assert works(domain)
        publish_label(lab, "db", "first")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            lab.command("strike", "pause", A)
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        wait_for(lambda: top_of(domain) != str(overlay) and "<mirror" not in domain.XMLDesc())
        pivoted = counts(domain)[0]
        assert works(domain)
        if "control" in sys.argv:
            publish_label(lab, "db", "second")
        written = counts(domain)[0] - pivoted
        fleet.cut_power(A)
        lab.command("undo")
        fleet.wait_for_libvirtd(A)
        refusals = lambda: [line for line in fleet.log(A).splitlines() if "cannot start" in line]
        wait_for(lambda: hosts_running(fleet, "db") or refusals(), 120)
        for host in hosts_running(fleet, "db"):
            top = top_of(fleet.domain(host, "db"))
            return top == str(overlay), (
                f"{host} runs it on {top or 'the volume'}; {written} writes followed the pivot"
            )
        return False, refusals()[-1]


run(case)

"""A domain's disk is a pool's volume that is a shared block device, as in an LVM or iSCSI pool. A backup puts a
qcow2 overlay on it, and ends with `virsh blockcommit --active --pivot` while the host's daemon is stalled.
The guest goes on writing to the volume. The host loses power. No other host may boot the stale overlay.
With `control`, the daemon is not stalled."""

# Breaks: B3 B4

import sys

import libvirt
from block_pool import DISK, shared_pool
from disk_jobs import overlay_on, pivot, publish_label, top_of, works
from harness import wait_for
from small import A, run
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    overlay = lab.layout.guests / "db.backup"
    with shared_pool(lab, fleet) as volume:
        domain = fleet.start(A, "db", devices=DISK.format(volume))
        fleet.wait_until_listed({"db": A})
        overlay_on(domain, overlay)
        assert works(domain)
        publish_label(lab, "db", "first")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            lab.command("strike", "pause", A)
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        wait_for(lambda: top_of(domain) != str(overlay) and "<mirror" not in domain.XMLDesc())
        assert works(domain)
        if "control" in sys.argv:
            publish_label(lab, "db", "second")
        fleet.cut_power(A)
        is_refused = lambda: any(word in note_on(lab, "db") for word in ("could ", "does not let"))
        wait_for(lambda: hosts_running(fleet, "db") or is_refused(), 90)
        for host in hosts_running(fleet, "db"):
            top = top_of(fleet.domain(host, "db"))
            return top == str(overlay), f"{host} runs it on {top or 'the volume'}"
        return False, note_on(lab, "db")


run(case)

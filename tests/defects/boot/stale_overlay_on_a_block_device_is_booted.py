"""A domain's disk is a shared block device. A backup puts a qcow2 overlay on it, and ends with
`virsh blockcommit --active --pivot` while the host's daemon is stalled. The guest goes on writing to
the device. The host loses power. No other host may boot the stale overlay on top of that device.
With `control`, the daemon is not stalled."""

# Open: a block device has no time of its last write.
# Breaks: B3 B4

import sys

import libvirt
from disk_jobs import LUN, disk_xml, overlay_on, pivot, publish_label, shared_lun, top_of
from disk_jobs import works, writer_image
from harness import wait_for
from small import A, run
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    overlay = lab.layout.guests / "db.backup"
    with shared_lun(lab, fleet, writer_image(lab.folder / "lun.img")):
        domain = fleet.start(A, "db", devices=disk_xml(LUN, driver="cache='none'", kind="block"))
        fleet.wait_until_listed({"db": A})
        overlay_on(domain, overlay)
        assert works(domain)
        publish_label(lab, "db", "first")
        fleet.wait_until_attended([A])
        if "control" not in sys.argv:
            lab.command("strike", "pause", A)
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        wait_for(lambda: top_of(domain) == LUN and "<mirror" not in domain.XMLDesc())
        assert works(domain)
        if "control" in sys.argv:
            publish_label(lab, "db", "second")
        fleet.cut_power(A)
        wait_for(lambda: hosts_running(fleet, "db") or "could " in note_on(lab, "db"), 90)
        for host in hosts_running(fleet, "db"):
            top = top_of(fleet.domain(host, "db"))
            return top != LUN, f"{host} runs it on {top}; its last disk was {LUN}"
        return False, note_on(lab, "db")


run(case)

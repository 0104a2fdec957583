"""A host's daemon is stalled while a backup ends with `virsh blockcommit --active --pivot`. The guest
goes on writing to its base. The host loses power. No other host may boot the stale overlay on top of
that base. With `raw`, the base is a raw file. With `control`, the daemon is not stalled."""

# Breaks: B3 B4

import sys

import libvirt
from disk_jobs import disk_xml, overlay_on, pivot, publish_label, top_of, works, writer_image
from harness import wait_for
from small import A, run
from test_restart_gate import hosts_running

FORM = "raw" if "raw" in sys.argv else "qcow2"


def case(lab, fleet):
    base = writer_image(lab.layout.guests / "images/db.img", FORM)
    overlay = base.with_name("db.backup")
    domain = fleet.start(A, "db", devices=disk_xml(base, FORM))
    fleet.wait_until_listed({"db": A})
    overlay_on(domain, overlay)
    assert works(domain)
    publish_label(lab, "db", "first")
    if "control" not in sys.argv:
        lab.command("strike", "pause", A)
    domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    pivot(domain)
    wait_for(lambda: top_of(domain) == str(base) and "<mirror" not in domain.XMLDesc())
    wait_for(lambda: base.stat().st_mtime > overlay.stat().st_mtime + 1)
    if "control" in sys.argv:
        publish_label(lab, "db", "second")
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    wait_for(lambda: hosts_running(fleet, "db") or "older than its backing file" in trouble(), 90)
    for host in hosts_running(fleet, "db"):
        top = top_of(fleet.domain(host, "db"))
        return top != str(base), f"{host} runs it on {top}; its last disk was {base.name}"
    return False, trouble()


run(case)

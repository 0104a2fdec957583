"""An overlay is committed and kept. The daemon stalls. A snapshot uses that overlay again, and a second one follows
before the guest has written. The guest writes to the second, and the host loses power. The base image must NOT be
booted. With `control`, the first snapshot has a new file."""

# Breaks: B4

import sys

import libvirt
from disk_jobs import counts, disk_xml, overlay_on, pivot, top_of, works, writer_image
from harness import wait_for
from small import A, run, soon


def case(lab, fleet):
    shared = lab.layout.guests
    base = writer_image(shared / "db.qcow2", "qcow2")
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})

    def publish(group):
        lab.gangway("vm", "label", "db", "--group", group)
        wait_for(lambda: lab.vms()["db"]["group"] == group)

    overlay_on(domain, shared / "db.old")
    publish("first")
    domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    wait_for(lambda: "ready='yes'" in domain.XMLDesc())
    domain.suspend()  # as an idle guest, it writes no more to its disk
    pivot(domain)
    publish("second")
    lab.command("strike", "pause", A)
    if "control" in sys.argv:
        overlay_on(domain, shared / "db.new")
    else:
        overlay_on(domain, shared / "db.old", libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_REUSE_EXT)
    overlay_on(domain, shared / "db.top")
    first = counts(domain)[0]
    domain.resume()
    assert works(domain)
    written = counts(domain)[0] - first
    fleet.cut_power(A)
    trouble = lambda: lab.vms()["db"]["last_error"]
    host = lambda: fleet.running().get("db", A)
    assert soon(lambda: host() != A or "has an overlay" in trouble(), 60)
    if host() == A:
        return False, trouble()
    top = top_of(fleet.domain(host(), "db"))
    return top == str(base), f"{host()} runs it on {top}, without {written} confirmed writes"


run(case)

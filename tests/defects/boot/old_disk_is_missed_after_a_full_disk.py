"""A domain gets an overlay, which its host publishes while /etc/libvirt is full. The guest writes to the overlay.
The host then comes back with its system disk as it was before the overlay. It must not boot the base image.
With `control`, /etc/libvirt is not full."""

# Open: the record counts only the changes that the host could note, so this disk is not known to be old.
# Breaks: B4 H4

import re
import sys

from disk_jobs import LIVE, disk_xml, overlay_on, publish_label, top_of, works, writer_image
from harness import wait_for
from old_disk import go_back, save_disk
from small import A, run
from small_etc import fill, small_etc
from test_restart_gate import hosts_running


def story(lab, fleet, filler):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    base, overlay = writer_image(lab.layout.guests / "base.raw"), lab.layout.guests / "top.qcow2"
    domain = fleet.start(A, "db", devices=disk_xml(base))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    save_disk(lab, A)

    lab.command("strike", "pause", A)  # libvirt itself needs room for the change
    overlay_on(domain, overlay)
    uri = re.search(r'xmlns:\w+="([^"]*gangway[^"]*)"', domain.XMLDesc())[1]
    labels = domain.metadata(2, uri, LIVE).replace("before", "after")
    domain.setMetadata(2, labels, "gangway", uri, LIVE)
    assert works(domain)
    if "control" not in sys.argv:
        fill(filler)
    lab.command("undo")
    wait_for(lambda: lab.vms()["db"]["group"] == "after")  # so the store has the overlay
    if "control" in sys.argv:  # a host that is full keeps its mark
        wait_for(lambda: not list(lab.layout.guests.rglob(".gangway-changed-*")))
    assert works(domain) and top_of(domain) == str(overlay)
    base_written = base.stat().st_mtime_ns

    fleet.cut_power(A)
    go_back(lab, A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    wait_for(lambda: hosts_running(fleet, "db"), 90)
    domain = fleet.domain(hosts_running(fleet, "db")[0], "db")
    assert works(domain)
    is_spoilt = base.stat().st_mtime_ns != base_written
    return is_spoilt, f"it runs with {top_of(domain)}; the base was written: {is_spoilt}"


def case(lab, fleet):
    with small_etc(lab, fleet, [A]) as (filler,):
        fleet.wait_until_attended([A])
        return story(lab, fleet, filler)


run(case, hosts=(1, 1))

"""A domain gets an overlay, which its host publishes, and the guest writes to it. The host then comes back
with its own disk (/etc/libvirt, /var/lib, data_dir) as it was before the overlay. The shared storage is untouched.
Gangway boots the domain from that old definition, on the base image, and writes it over the store's newer one.
With `control` the host comes back with its disk as it was. With `empty` it has no definition and no notes.
"""

# Breaks: B4 H4

import sys

from common import ask
from disk_jobs import counts, disk_xml, overlay_on, publish_label, top_of, works, writer_image
from old_disk import cut_power_and_go_back, save_disk
from small import A, run, soon


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    if "empty" in sys.argv:
        save_disk(lab, A)
    base, overlay = writer_image(lab.layout.guests / "base.raw"), lab.layout.guests / "top.qcow2"
    domain = fleet.start(A, "db", devices=disk_xml(base))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    assert works(domain)
    if "empty" not in sys.argv:
        save_disk(lab, A)

    overlay_on(domain, overlay)
    publish_label(lab, "db", "after")  # so the store has the overlay
    assert works(domain) and top_of(domain) == str(overlay)
    print("confirmed writes:", counts(domain)[0])
    base_written = base.stat().st_mtime_ns

    cut_power_and_go_back(lab, fleet, A)
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    hosts = soon(running, 60)
    if not hosts:
        return True, f"it is not started: {lab.vms().get('db')}"
    domain = fleet.domain(hosts[0], "db")
    assert works(domain)
    soon(lambda: lab.vms()["db"]["group"] == "before", 6)
    for event in ask(lab, "events")[-3:]:
        print("  event:", event["kind"], event["subject"], event["text"])
    print("the store's group:", lab.vms()["db"]["group"])
    is_spoilt = base.stat().st_mtime_ns != base_written
    return (
        is_spoilt,
        f"it runs on {hosts[0]} with {top_of(domain)}; the base was written: {is_spoilt}",
    )


run(case)

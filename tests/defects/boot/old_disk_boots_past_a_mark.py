"""A host is cut off, a domain gets an overlay, and the host marks the disk on the shared storage. It then comes back
with its system disk as it was before the overlay. It must not boot the base image. With `long` it is not cut off, but
the definition is too long for the store. With `control` it comes back with its disk as it was."""

# Breaks: B4 H4

import base64
import os
import sys

from disk_jobs import LIVE, counts, disk_xml, overlay_on, publish_label, top_of, works, writer_image
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, CONFIG, run
from test_restart_gate import hosts_running


def case(lab, fleet):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    base, overlay = writer_image(lab.layout.guests / "base.raw"), lab.layout.guests / "top.qcow2"
    marks = lambda: list(lab.layout.guests.rglob(".gangway-changed-*"))
    domain = fleet.start(A, "db", devices=disk_xml(base))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    save_disk(lab, A)

    if "long" not in sys.argv:
        lab.command("strike", "partition", A)
    else:
        domain.setMetadata(
            0, base64.b64encode(os.urandom(40000)).decode(), None, None, LIVE | CONFIG
        )
        wait_for(lambda: "too long" in str(lab.vms()["db"]))
    overlay_on(domain, overlay)
    wait_for(marks)
    assert works(domain) and top_of(domain) == str(overlay)
    print("confirmed writes:", counts(domain)[0])
    base_written = base.stat().st_mtime_ns

    cut_power_and_go_back(lab, fleet, A)
    refusal = lambda: "could not start it" in str(lab.vms().get("db"))
    wait_for(lambda: hosts_running(fleet, "db") or refusal())
    if not hosts_running(fleet, "db"):
        return "control" in sys.argv, f"it is not started: {lab.vms()['db']}"
    domain = fleet.domain(hosts_running(fleet, "db")[0], "db")
    assert works(domain)
    is_spoilt = base.stat().st_mtime_ns != base_written
    return (
        is_spoilt,
        f"it runs with {top_of(domain)}; the base was written: {is_spoilt}; marks left: {len(marks())}",
    )


run(case, hosts=(1, 1))

"""/etc/libvirt is full for a moment, as a change of a domain is published. Later the host loses power and returns, and must
not take its disk for an old one. With `edit` the domain had been edited while the daemon was down, and must have that edit.
Otherwise it has a disk outside `guests.allow`, and must be booted at home. With `control` the disk is not full.
"""

# Breaks: B4 H4

import re
import sys

from common import ask
from disk_jobs import LIVE, disk_xml
from harness import wait_for
from small import A, CONFIG, image, run, soon, var_lib
from small_etc import fill, small_etc

EDIT, TRIGGER = "edit" in sys.argv, "control" not in sys.argv


def label(lab, group):
    lab.gangway("vm", "label", "db", "--group", group)
    wait_for(lambda: lab.vms()["db"]["group"] == group)


def story(lab, fleet, filler):
    lab.set_probe("#!/bin/sh\nexit 1\n")  # it cannot tell, so the domain waits for its host
    image(var_lib(lab, A) / "local.raw")
    domain = fleet.start(A, "db", devices="" if EDIT else disk_xml("/var/lib/local.raw"))
    fleet.wait_until_listed({"db": A})
    label(lab, "first")
    if TRIGGER:
        fill(filler)
    # A change of the running domain alone, for which libvirt writes nothing to /etc.
    uri = re.search(r'xmlns:\w+="([^"]*gangway[^"]*)"', domain.XMLDesc())[1]
    labels = domain.metadata(2, uri, LIVE).replace("first", "second")
    domain.setMetadata(2, labels, "gangway", uri, LIVE)
    wait_for(lambda: lab.vms()["db"]["group"] == "second", 30)
    filler.unlink(missing_ok=True)
    if EDIT:
        lab.command("strike", "kill", A)
        domain.attachDeviceFlags(disk_xml(image(lab.layout.guests / "new-disk")), CONFIG)
    fleet.cut_power(A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    hosts = soon(running, 45)
    for event in ask(lab, "events")[-4:]:
        print("  event:", event["kind"], event["subject"], event["text"][:300])
    if not hosts:
        return True, f"it stays down: {lab.vms()['db']['state']}: {lab.vms()['db']['note']}"
    domain = fleet.domain(hosts[0], "db")
    has_edit = ["new-disk" in domain.XMLDesc(flags) for flags in (0, 2)]
    return (
        EDIT and not all(has_edit),
        f"it runs on {hosts}; has the edit (live, defined): {has_edit}",
    )


def case(lab, fleet):
    with small_etc(lab, fleet, [A]) as (filler,):
        fleet.wait_until_attended([A])
        return story(lab, fleet, filler)


run(case)

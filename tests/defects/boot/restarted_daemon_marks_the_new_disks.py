"""A rack is cut off, and a host's daemon is restarted. While it is away, `virsh blockcopy --pivot` puts a domain's disk in another
directory. The daemon then runs again, and reaches both directories. The host loses power. No other host may boot the old file.
With `transient` the domain is transient, and both files are in one directory. With `control` the pivot follows the daemon's start."""

# Breaks: B4 H4

import re
import sys

import libvirt
from disk_jobs import disk_xml, pivot, publish_label, top_of, works, writer_image
from domains import xml
from harness import wait_for
from small import A, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    old = writer_image(lab.layout.guests / "slow/old.raw")
    new = lab.layout.guests / ("slow" if "transient" in sys.argv else "fast") / "new.raw"
    new.parent.mkdir(exist_ok=True)
    marks = lambda: [mark.parent.name for mark in lab.layout.guests.rglob(".gangway-changed-*")]
    if "transient" in sys.argv:
        domain = fleet.connection(A).createXML(xml("db", devices=disk_xml(old)))
    else:
        domain = fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
    domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    wait_for(lambda: "ready='yes'" in domain.XMLDesc(), 30)
    publish_label(lab, "db", "before")

    lab.command("strike", "partition", "r01")
    lab.command("strike", "kill", A)
    if "control" not in sys.argv:
        pivot(domain)
        wait_for(lambda: top_of(domain) == str(new))
    before = len(fleet.log(A))
    lab.command("undo", "kill")
    wait_for(lambda: fleet.log(A)[before:])  # the next daemon has started
    if "control" in sys.argv:
        soon(marks, 8)  # nothing shows that it has described the domain
        pivot(domain)
    print("the old file is marked:", soon(lambda: "slow" in marks(), 60))
    assert works(domain) and top_of(domain) == str(new)
    fleet.cut_power(A)
    confirm_off(lab, A)
    waits = lambda: re.search("could not tell the store|without reporting", note_on(lab, "db"))
    wait_for(lambda: hosts_running(fleet, "db") or waits())
    for host in hosts_running(fleet, "db"):
        return True, f"{host} runs it on {top_of(fleet.domain(host, 'db'))}"
    return False, note_on(lab, "db")


run(case)

"""A host is set up anew, after a change that it could not publish."""

import sys

import libvirt
from common import ask
from disk_jobs import disk_xml, pivot, top_of, works, writer_image
from harness import wait_for
from old_disk import go_back, save_disk
from test_restart_gate import hosts_running, note_on


def reinstall_after_a_change(lab, fleet, begin):
    """`begin` starts the domain with those devices, and returns its host."""
    for host in "r01-h01", "r01-h02":
        save_disk(lab, host)
    old, new = writer_image(lab.layout.guests / "old.raw"), lab.layout.guests / "new.raw"
    home = begin(lab, fleet, disk_xml(old))
    domain = fleet.domain(home, "db")
    lab.command("strike", "kill", home)
    wait_for(lambda: not next(h for h in ask(lab, "host", "list") if h["name"] == home)["live"])
    copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
    domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    pivot(domain)
    assert works(domain) and top_of(domain) == str(new)
    fleet.cut_power(home)
    wait_for(lambda: "without reporting" in note_on(lab, "db"))
    if "control" not in sys.argv:
        go_back(lab, home)
    lab.command("undo")
    fleet.wait_for_libvirtd(home)
    fleet.wait_until_live()
    wait_for(lambda: hosts_running(fleet, "db") or "your word" in note_on(lab, "db"))
    for host in hosts_running(fleet, "db"):
        top = top_of(fleet.domain(host, "db"))
        print([(event["kind"], event["text"]) for event in ask(lab, "events")[-1:]])
        return top != str(new), f"{host} runs it on {top}"
    return "control" in sys.argv, note_on(lab, "db")

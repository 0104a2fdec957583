"""While a host's daemon is down, `virsh blockcopy --pivot` gives a domain another file. The host then loses power, and the domain
waits for it, since it "ran on without reporting". It returns with a system disk that has no definition and no notes, as after a new
installation. It knows no more than any other host, so it must not boot the store's definition unasked.
With `control` it returns with its disk as it was."""

# Breaks: B2 B4 H4

import sys

import libvirt
from common import ask
from disk_jobs import disk_xml, pivot, publish_label, top_of, works, writer_image
from harness import wait_for
from old_disk import go_back, save_disk
from small import A, run
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    save_disk(lab, A)
    old, new = writer_image(lab.layout.guests / "old.raw"), lab.layout.guests / "new.raw"
    domain = fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    lab.command("strike", "kill", A)
    wait_for(lambda: not next(h for h in ask(lab, "host", "list") if h["name"] == A)["live"])
    copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
    domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    pivot(domain)
    assert works(domain) and top_of(domain) == str(new)
    fleet.cut_power(A)
    wait_for(lambda: "without reporting" in note_on(lab, "db"))
    if "control" not in sys.argv:
        go_back(lab, A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    fleet.wait_until_live()
    wait_for(lambda: hosts_running(fleet, "db") or "your word" in note_on(lab, "db"))
    for host in hosts_running(fleet, "db"):
        top = top_of(fleet.domain(host, "db"))
        print([(event["kind"], event["text"]) for event in ask(lab, "events")[-1:]])
        return top != str(new), f"{host} runs it on {top}"
    return "control" in sys.argv, note_on(lab, "db")


run(case, hosts=(2, 2))

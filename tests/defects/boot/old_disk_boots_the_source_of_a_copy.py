"""A host is cut off, `virsh blockcopy --pivot` puts a domain's disk in another file, and the host marks the old one.
It then comes back with its system disk as it was before. It must not boot the old file.
With `control` it comes back with its disk as it was."""

# Open: the host takes the mark for that of a change which its own definition has, and no file shows otherwise.
# Breaks: B4 H4

import libvirt
from disk_jobs import disk_xml, pivot, publish_label, top_of, writer_image
from harness import wait_for
from old_disk import cut_power_and_go_back, save_disk
from small import A, INACTIVE, run
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    old, new = writer_image(lab.layout.guests / "old.raw"), lab.layout.guests / "new.raw"
    domain = fleet.start(A, "db", devices=disk_xml(old))
    fleet.wait_until_listed({"db": A})
    publish_label(lab, "db", "before")
    save_disk(lab, A)
    copy = f"<disk type='file'><driver type='raw'/><source file='{new}'/></disk>"
    domain.blockCopy("vda", copy, flags=libvirt.VIR_DOMAIN_BLOCK_COPY_TRANSIENT_JOB)
    lab.command("strike", "partition", A)
    pivot(domain)
    wait_for(lambda: str(new) in domain.XMLDesc(INACTIVE))
    wait_for(lambda: list(lab.layout.guests.glob(".gangway-changed-*")))
    cut_power_and_go_back(lab, fleet, A)
    wait_for(lambda: hosts_running(fleet, "db") or "could not start it" in note_on(lab, "db"))
    tops = [top_of(fleet.domain(host, "db")) for host in hosts_running(fleet, "db")]
    return str(old) in tops, f"it runs on {tops}"


run(case, hosts=(1, 1))

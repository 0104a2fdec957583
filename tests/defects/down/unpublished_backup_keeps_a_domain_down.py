"""A host is cut off while its nightly backup runs: a snapshot, and a commit that pivots. The overlay is left in place, and the
guest is idle. The host loses power, and returns with its disk intact. Its definition is right, so it must boot the domain.
With `control` the backup runs before the host is cut off. With `middle` an image in the middle of a chain is committed instead."""

# Open: the files show a commit, the disks are marked, and the definition names the same files as before.
# Breaks: H4

import sys

import libvirt
import libvirt_qemu
from disk_jobs import disk_xml, overlay_on, pivot, publish_label, sh, top_of
from harness import wait_for
from small import A, INACTIVE, run
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    base, overlay, top = (lab.layout.guests / f"db.{name}" for name in ("qcow2", "backup", "top"))
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    sh("qemu-img", "create", "-f", "qcow2", base, "16M")
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})
    if "middle" in sys.argv:
        overlay_on(domain, overlay)
        write = 'qemu-io -d virtio-disk0/virtio-backend "write 1M 4k"'
        libvirt_qemu.qemuMonitorCommand(domain, write, 1)
        overlay_on(domain, top)
    publish_label(lab, "db", "before")
    if "control" not in sys.argv:
        lab.command("strike", "partition", A)
    if "middle" in sys.argv:
        domain.blockCommit("vda", str(base), str(overlay), 0, 0)
        wait_for(lambda: str(overlay) not in domain.XMLDesc(INACTIVE))
        overlay.unlink()
    else:
        overlay_on(domain, overlay)
        wait_for(lambda: "control" in sys.argv or marks())
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        wait_for(
            lambda: top_of(domain) == str(base) and str(overlay) not in domain.XMLDesc(INACTIVE)
        )
    if "control" in sys.argv:
        publish_label(lab, "db", "after")
        lab.command("strike", "partition", A)
    else:
        wait_for(marks)
    sh("sync", "-f", lab.layout.host(A).libvirt / "etc")
    fleet.cut_power(A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    wait_for(lambda: hosts_running(fleet, "db") or "could not start it" in note_on(lab, "db"))
    hosts = hosts_running(fleet, "db")
    return hosts != [A], f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case, hosts=(1, 1))

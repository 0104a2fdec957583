"""A backup makes an external snapshot of a domain that has just arrived. It begins before the daemon
there has defined the domain, and ends afterwards. The definition must have the overlay, or the next
boot is from the base image, without all that the guest has written since.

To force that order, the daemon is stopped for a moment, and QEMU waits for a lease as it opens the
overlay. With `control`, the snapshot ends before the daemon goes on.
With `killed`, the definition is made in the middle of the snapshot, as by a daemon that had looked
just before it began, and then died."""

# Breaks: H3, B3

import fcntl
import os
import signal
import sys
import threading

import libvirt
from disk_jobs import counts, disk_xml, lost_writes, overlay_on, sh, top_of, works, writer_image
from harness import wait_for
from small import A, INACTIVE, arriving_qemu, end_of, held_at, patient, run, soon
from small import start_drain, with_breakpoints


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    disk = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    overlay = disk.with_name("db.overlay")
    definition = fleet.start(A, "db", devices=disk_xml(disk, "qcow2")).XMLDesc(INACTIVE)
    fault = "kill" if "killed" in sys.argv else "pause"
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        lab.command("strike", fault, host)
    domain = fleet.domain(host, "db")
    assert works(domain) and not domain.isPersistent()

    sh("qemu-img", "create", "-uf", "qcow2", "-F", "qcow2", "-b", disk, overlay, "129M")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    lease = os.open(overlay, os.O_RDONLY)
    fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    own = libvirt.open(fleet.uris[host]).lookupByName("db")
    reuse = libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_REUSE_EXT
    snapshot = threading.Thread(target=overlay_on, args=(own, overlay, reuse))
    snapshot.start()
    wait_for(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK)
    if "control" in sys.argv:
        os.close(lease)
        snapshot.join()
    if "killed" in sys.argv:
        domain.connect().defineXML(definition)
    lab.command("undo", fault)
    # A daemon that does not wait for the snapshot has its note of the definition by then.
    soon(lambda: list(lab.layout.host(host).libvirt.rglob(f"{domain.UUIDString()}.stamp")), 5)
    if "control" not in sys.argv:
        os.close(lease)
        snapshot.join()
    assert top_of(domain) == str(overlay) and works(domain)
    status, said = end_of(lab, drain)
    assert status == 0, said

    domain.suspend()
    last = counts(domain)[0]
    domain.destroy()
    lost = lost_writes(top_of(domain), last)
    return lost, f"its next boot is from {top_of(domain)}, which lacks {len(lost)} confirmed writes"


run(case)

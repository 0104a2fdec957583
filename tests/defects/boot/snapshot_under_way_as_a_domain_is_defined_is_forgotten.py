"""A backup makes an external snapshot of a domain that has just arrived. It begins before the daemon
there has defined the domain, and ends afterwards. The definition must have the overlay, or the next
boot is from the base image, without all that the guest has written since.

To force that order, the daemon is stopped for a moment, and QEMU waits for a lease as it opens the
overlay. With `control`, the snapshot ends before the daemon goes on.
With `killed`, the daemon has looked just before the snapshot began. It defines the domain in the
middle of it, and dies."""

# Breaks: H3, B3

import fcntl
import os
import signal
import struct
import sys
import threading

import libvirt
from disk_jobs import counts, disk_xml, lost_writes, overlay_on, sh, top_of, works, writer_image
from harness import wait_for
from relay import Relay
from small import A, B, B2, arriving_qemu, end_of, held_at, patient, run, soon
from small import start_drain, with_breakpoints

DEFINE = struct.pack(">4I", 0x20008086, 1, 11, 0)  # how that call of libvirt's protocol begins


def case(lab, fleet):
    is_killed = "killed" in sys.argv
    defines, may_define = threading.Event(), threading.Event()
    for host in [B, B2] * is_killed:
        Relay(lab, host, lambda data: DEFINE in data and (defines.set(), may_define.wait()))
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    disk = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    overlay = disk.with_name("db.overlay")
    fleet.start(A, "db", devices=disk_xml(disk, "qcow2"))
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        if not is_killed:
            lab.command("strike", "pause", host)
    wait_for(lambda: defines.is_set() or not is_killed)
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
    if is_killed:
        may_define.set()
        wait_for(domain.isPersistent)
        lab.command("strike", "kill", host)
    lab.command("undo", "kill" if is_killed else "pause")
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

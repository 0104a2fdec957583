"""A snapshot of a domain that has just arrived begins after the daemon there has looked for one. The
daemon defines the domain in the middle of it, and dies. The domain is then stopped and started, and
must have all that the guest has written.

To force that order, the daemon's call is held on its way to libvirtd, and QEMU waits for a lease as
it opens the overlay. With `control`, the daemon is back before the domain is stopped."""

# Open: libvirt cannot define a domain on condition that no snapshot is under way, and only the
# next daemon mends the definition.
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
from small import A, B, B2, arriving_qemu, end_of, held_at, patient, run
from small import start_drain, with_breakpoints

DEFINE = struct.pack(">4I", 0x20008086, 1, 11, 0)  # how that call of libvirt's protocol begins


def case(lab, fleet):
    defines, may_define = threading.Event(), threading.Event()
    for host in B, B2:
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
    wait_for(defines.is_set)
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
    may_define.set()
    wait_for(domain.isPersistent)
    lab.command("strike", "kill", host)
    os.close(lease)
    snapshot.join()
    assert top_of(domain) == str(overlay) and works(domain)
    if "control" in sys.argv:
        lab.command("undo", "kill")
        status, said = end_of(lab, drain)
        assert status == 0, said

    domain.suspend()
    last = counts(domain)[0]
    domain.destroy()
    lost = lost_writes(top_of(domain), last)
    try:
        domain.create()
    except libvirt.libvirtError as error:
        return False, f"it cannot be started: {error}"
    return lost, f"it has booted from {top_of(domain)}, which lacks {len(lost)} confirmed writes"


run(case)

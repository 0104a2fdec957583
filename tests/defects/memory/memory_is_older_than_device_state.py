"""QEMU completes a virtio channel's buffers while the guest is paused, whenever the host's reader
catches up. If that happens after Gangway has read the memory, and before QEMU saves its
devices, the guest resumes with memory that is older than its device state: it never gets those
buffers back. That gap exists when a guest writes faster than QEMU's stream flows. An emulated
guest is too slow for that, so the script slows the stream. The control does the same to `virsh
migrate`.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import threading
import time

import libvirt
from channel import read_all, start_guest
from small import A, B, MIGRATE, end_of, patient, run, start_drain
from tiny import buffers_never_returned, moves

BUSY = "head -c 4000000 /dev/urandom >/tmp/a; while :; do cat /tmp/a /tmp/a /tmp/a /tmp/a /tmp/a /tmp/a /tmp/a /tmp/a >/tmp/b; done & "


def read_in_the_pause(domain, reader, suspend):
    deadline = time.monotonic() + 120
    while domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING:
        assert time.monotonic() < deadline, "it was never paused"
        with contextlib.suppress(libvirt.libvirtError):
            domain.migrateSetMaxSpeed(10)
            if suspend and domain.jobStats().get("memory_iteration", 0) > 2:
                domain.suspend()  # as Gangway does
        time.sleep(0.005)
    time.sleep(1)
    count = read_all(reader, 0.3)
    left = domain.jobStats().get("memory_remaining", 0)
    print(
        f"{domain.name()}: the host read {count} bytes while the guest was paused; QEMU had {left} bytes yet to send"
    )
    assert left > 0, "QEMU had saved its devices already"


def case(lab, fleet):
    patient(lab, fleet)
    reader, domain = start_guest(lab, fleet, "by-virsh", BUSY), fleet.domain(A, "by-virsh")
    domain.migrateSetMaxSpeed(10)
    same = libvirt.open(fleet.uris[A]).lookupByName("by-virsh")  # the call blocks its connection
    move = threading.Thread(
        target=same.migrateToURI3, args=(fleet.uris[B], {}, MIGRATE), daemon=True
    )
    move.start()
    read_in_the_pause(domain, reader, suspend=True)
    move.join(120)
    control = buffers_never_returned(fleet.domain(B, "by-virsh"))
    print(f"by-virsh: {control} of the guest's 128 buffers are taken and not returned")
    assert control <= 1, "the control has failed"
    fleet.domain(B, "by-virsh").destroy()

    reader, domain = start_guest(lab, fleet, "by-gangway", BUSY), fleet.domain(A, "by-gangway")
    process = start_drain(lab, "r01", "--verify", "full")
    read_in_the_pause(domain, reader, suspend=False)
    print(
        "the drain:",
        end_of(lab, process),
        [(move["outcome"], move["reason"], move.get("source_check")) for move in moves(lab)],
    )
    (host,) = [host for host, copy in fleet.copies("by-gangway").items() if copy.state == "running"]
    lost = buffers_never_returned(fleet.domain(host, "by-gangway"))
    return lost > 1, f"it runs on {host}, and {lost} of its 128 buffers are taken and not returned"


run(case)

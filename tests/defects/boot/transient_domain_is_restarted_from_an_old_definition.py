"""A domain is defined on A2. A plain `virsh migrate --live` takes it to A, where it is transient.
A2 keeps the definition. An overlay is put on its disk, and Gangway has ample time to save the
new XML. Then A loses power. Gangway restarts the domain on A2, but from A2's old definition: on
the BASE image. With the argument `drain`, Gangway itself moves the transient domain to a host
with an old definition, and that host then loses power. With `control`, the old definition is
removed first.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
from pathlib import Path

import libvirt
from disk_jobs import disk_xml, overlay_on, top_of, works, writer_image
from harness import wait_for
from small import A, A2, B, B2, drain, run

MODE = (sys.argv[1:] or [""])[0]


def case(lab, fleet):
    base, overlay = (
        writer_image(lab.layout.guests / "base.qcow2", "qcow2"),
        lab.layout.guests / "overlay.qcow2",
    )
    old = fleet.start(A2, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A2})
    flags = (
        libvirt.VIR_MIGRATE_LIVE
        | libvirt.VIR_MIGRATE_PEER2PEER
        | libvirt.VIR_MIGRATE_TUNNELLED
        | libvirt.VIR_MIGRATE_UNSAFE
    )
    old.migrateToURI(
        fleet.uris[A], flags
    )  # UNSAFE only because the lab's storage is no network file system
    fleet.wait_until_listed({"db": A})
    if MODE == "control":
        old.undefine()
    overlay_on(fleet.domain(A, "db"), overlay)
    time.sleep(12)
    lost = A
    if MODE == "drain":
        for host in (B, B2):
            fleet.connection(host).defineXML(old.XMLDesc())
        old.undefine()
        status, said = drain(lab, "r01")
        print("drain:", said)
        if fleet.running()["db"] == A:
            return False, "it was not moved to a host with an old definition"
        lost = fleet.running()["db"]
        fleet.domain(
            B2 if lost == B else B, "db"
        ).undefine()  # the host that will restart it has nothing of its own
        time.sleep(12)
    domain = fleet.domain(lost, "db")
    print(f"on {lost} it writes to {Path(top_of(domain)).name}; {fleet.copies('db')}")
    fleet.cut_power(lost)
    host = wait_for(lambda: (host := fleet.running().get("db")) != lost and host, 60)
    domain = fleet.domain(host, "db")
    assert works(domain)
    top = Path(top_of(domain)).name
    print(f"restarted on {host}, where it writes to {top}")
    print(
        "events:", [line for line in lab.gangway("events").stdout.splitlines() if "db" in line][-1:]
    )
    return top != overlay.name, f"after the restart the guest writes to {top}"


run(case, hosts=(2, 2))

"""The source has a running domain called "..", from a file in its /etc/libvirt/qemu. After a drain, the
destination's own domain must still have its firmware variables, its managed save and its snapshot.
With `shut-off`, the domain moves by --move-definitions. With `control`, it has a plain name."""


import os
import sys

from guards_lab import IS_CONTROL, on, with_named_variables

import signal

from disk_jobs import disk_xml, sh
from domains import xml
from harness import wait_for
from small import A, B, run, soon, start_drain
from virt import libvirtd_of

NAME = "web" if IS_CONTROL else ".."
FILES = ["nvram/db_VARS.fd", "save/db.save", "snapshot/db/before-upgrade.xml"]


def case(lab, fleet):
    lab.layout.guests.mkdir(exist_ok=True)
    sh("qemu-img", "create", "-f", "qcow2", lab.layout.guests / "db.qcow2", "1M")
    disk = disk_xml(lab.layout.guests / "db.qcow2", "qcow2")
    db = fleet.connection(B).defineXML(with_named_variables(xml("db", devices=disk), "db_VARS.fd"))
    db.snapshotCreateXML(
        "<domainsnapshot><name>before-upgrade</name></domainsnapshot>", 16
    )  # of disks
    db.create()
    db.managedSave()
    missing = lambda: [
        each for each in FILES if not on(lab, B, f"/var/lib/libvirt/qemu/{each}").exists()
    ]
    assert not missing()

    folder = lab.layout.host(A).libvirt / "etc/qemu"
    folder.mkdir(exist_ok=True)
    (folder / f"{NAME}.xml").write_text(
        xml(NAME, "<uuid>11111111-2222-3333-4444-555555555555</uuid>")
    )
    os.kill(libvirtd_of(lab, A), signal.SIGHUP)
    wait_for(lambda: fleet.copy(A, NAME))
    if "shut-off" not in sys.argv:
        fleet.domain(A, NAME).create()
        wait_for(lab.vms)

    drain = start_drain(lab, "r01", *["--move-definitions"] * ("shut-off" in sys.argv))
    wait_for(lambda: missing() or drain.poll() is not None, 150)
    soon(lambda: drain.poll() is not None, 15)
    print(
        f"the drain's status is {drain.poll()}:",
        *(lab.folder / "drain.txt").read_text().splitlines()[-2:],
    )
    print(
        "the destination's /var/lib/libvirt/qemu has",
        os.listdir(on(lab, B, "/var/lib/libvirt/qemu")),
    )
    return missing(), f"the destination's domain db has lost: {missing() or 'nothing'}"


run(case, hosts=(1, 1), system_disk=True)

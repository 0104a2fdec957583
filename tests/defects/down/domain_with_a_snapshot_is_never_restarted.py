"""A host loses power. One of its domains has a snapshot (`virsh snapshot-create-as`), and another has
a disk with cache='unsafe'. Neither can be migrated, but any host could boot them. The second must be
restarted, and the first on the administrator's word. Its host must keep the snapshot's record."""

# Breaks: H4, C4

import libvirt
from common import attempt
from disk_jobs import disk_xml, publish_label, writer_image
from harness import wait_for
from small import A, run, soon, var_lib
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    image = lambda name: writer_image(lab.layout.guests / f"{name}.qcow2", "qcow2")
    db = fleet.start(A, "db", devices=disk_xml(image("db"), "qcow2"))
    fleet.start(A, "web", devices=disk_xml(image("web"), "qcow2", "cache='unsafe'"))
    fleet.wait_until_listed({"db": A, "web": A})
    db.snapshotCreateXML("<domainsnapshot><name>monday</name></domainsnapshot>")
    copies = var_lib(lab, A) / "libvirt/gangway" / db.UUIDString()
    # Once the store has this label, it has the above too.
    publish_label(lab, "db", "seen")
    fleet.wait_until_attended([A])
    fleet.cut_power(A)

    if not soon(lambda: hosts_running(fleet, "web"), 90):
        return True, f"web is down: {note_on(lab, 'web')}"
    wait_for(lambda: "snapshots" in note_on(lab, "db"))
    if hosts_running(fleet, "db"):
        return True, "db was started without its snapshots, unasked"
    attempt(lab, "vm", "reboot", "db")
    if not (hosts := soon(lambda: hosts_running(fleet, "db"), 60)):
        return True, f"db is down: {note_on(lab, 'db')}"

    lab.command("undo", "power-loss")
    if not soon(lambda: A not in fleet.copies("db"), 60):
        return True, "its former host still has its definition"
    db = fleet.domain(hosts[0], "db")
    for file in copies.glob("*/snapshot-*.xml"):
        db.snapshotCreateXML(file.read_text(), libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_REDEFINE)
    names = db.snapshotListNames()
    return names != ["monday"], f"the snapshots that can be redefined are {names}"


run(case)

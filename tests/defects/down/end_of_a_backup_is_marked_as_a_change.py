"""A host is cut off. Its backup job then deletes an overlay that it had committed earlier, and the host is
switched off. The domain's definition has not changed, so it must be restarted elsewhere.
With `pull`, a pull backup ends instead. With `control`, the overlay is deleted before the host is cut off."""

import sys

import libvirt
from disk_jobs import disk_xml, overlay_on, pivot, publish_label, writer_image
from harness import wait_for
from small import A, INACTIVE, attempt, run, soon
from test_restart_evidence import confirm_off
from test_restart_gate import hosts_running, note_on, without_probe


def case(lab, fleet):
    without_probe(lab)
    base = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    other = lab.layout.guests / "db.other"
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})
    publish = lambda group: publish_label(lab, "db", group)

    if "pull" in sys.argv:
        domain.backupBegin(
            f"""<domainbackup mode='pull'><server transport='unix' socket='{lab.layout.guests}/nbd'/>
            <disks><disk name='vda' type='file'><scratch file='{other}'/></disk></disks></domainbackup>""",
            None,
        )
        end = domain.abortJob
    else:
        overlay_on(domain, other)
        publish("first")
        domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
        pivot(domain)
        end = other.unlink
    if "control" in sys.argv:
        end()
    publish("second")
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    wait_for(lambda: not marks())
    definition = domain.XMLDesc(INACTIVE)
    lab.command("strike", "partition", "r01")
    if "control" not in sys.argv:
        end()
    print("marks:", soon(marks, 15))
    assert domain.XMLDesc(INACTIVE) == definition and not other.exists()
    fleet.cut_power(A)
    confirm_off(lab, A)
    if not soon(lambda: hosts_running(fleet, "db"), 20):
        print("before `vm reboot`:", note_on(lab, "db"))
        attempt(lab, "vm", "reboot", "db")
    hosts = soon(lambda: hosts_running(fleet, "db"), 20)
    return not hosts, f"it runs on {hosts}; {note_on(lab, 'db')}"


run(case)

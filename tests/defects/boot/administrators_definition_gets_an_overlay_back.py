"""A destination's daemon dies just as a domain has arrived. Meanwhile an administrator defines the domain
there, makes an external snapshot, stops the guest, commits the overlay with qemu-img, points the
definition at the base again, and deletes the overlay. The next daemon must leave that definition alone.
With `keep`, the overlay's file is left. With `control`, the daemon returns before all this.
With `running`, the guest arrives on an overlay and runs on, and is only defined on its base."""

# Breaks: H3, B3

import sys

from common import attempt
from disk_jobs import disk_xml, overlay_on, sh, top_of, works, writer_image
from small import A, INACTIVE, arriving_qemu, end_of, held_at, patient, run, soon
from small import start_drain, with_breakpoints


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    disk = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    overlay = disk.with_name("db.overlay")
    definition = fleet.start(A, "db", devices=disk_xml(disk, "qcow2")).XMLDesc(INACTIVE)
    if "running" in sys.argv:
        overlay_on(fleet.domain(A, "db"), overlay)
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        drain = start_drain(lab, "r01")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        lab.command("strike", "kill", host)
    domain = fleet.domain(host, "db")
    assert works(domain) and not domain.isPersistent()
    if "control" in sys.argv:
        lab.command("undo", "kill")
        end_of(lab, drain)
    domain.connect().defineXML(definition)
    if "running" in sys.argv:
        if "control" not in sys.argv:
            lab.command("undo", "kill")
            print(end_of(lab, drain))
        print(attempt(lab, "events")[1][-700:])
        is_changed = str(overlay) in domain.XMLDesc(INACTIVE)
        return is_changed, f"its definition has the {'overlay' if is_changed else 'base'}"
    overlay_on(domain, overlay)
    assert works(domain)
    domain.destroy()
    sh("qemu-img", "commit", overlay)
    domain.connect().defineXML(definition)
    if "keep" not in sys.argv:
        overlay.unlink()
    assert top_of(domain) == str(disk)
    if "control" not in sys.argv:
        lab.command("undo", "kill")
    soon(lambda: "db" not in lab.vms(), 40)
    print(attempt(lab, "events")[1][-700:])
    return top_of(domain) != str(disk), f"its next boot is from {top_of(domain)}"


run(case)

"""A destination's daemon dies just as its new domain has resumed, so the domain runs there with no
definition. A backup gives it an external snapshot, and the guest writes to the overlay. When the
daemon is back, the domain's next boot must be from that overlay.
With `store`, no daemon dies: the destination only cannot reach the store for a while.
With `control`, the snapshot is made once the daemon is back."""

# Breaks: B4 H3

import contextlib
import sys

import libvirt
from common import attempt
from disk_jobs import counts, disk_xml, lost_writes, overlay_on, top_of, works, writer_image
from handover_lab import deaf_to_the_store
from small import A, arriving_qemu, end_of, held_at, run, start_drain, with_breakpoints


def case(lab, fleet):
    base = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    overlay = lab.layout.guests / "db.overlay"
    with_breakpoints(lab, "db")
    fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})
    with contextlib.ExitStack() as fault:
        with held_at(lab, "db", "resumed") as arrive:
            drain = start_drain(lab, "r01")
            arrive()
            host = arriving_qemu(lab, "db")[1]
            if "store" in sys.argv:
                fault.enter_context(deaf_to_the_store(lab, host))
            else:
                lab.command("strike", "kill", host)
                fault.callback(lab.command, "undo", "kill")
        domain = fleet.domain(host, "db")
        assert works(domain) and not domain.isPersistent()
        if "control" not in sys.argv:
            overlay_on(domain, overlay)
    status, said = end_of(lab, drain)
    assert status == 0, said
    if "control" in sys.argv:
        overlay_on(domain, overlay)
    assert works(domain) and top_of(domain) == str(overlay)
    print(attempt(lab, "events")[1])
    last = counts(domain)[0]
    domain.destroy()
    domain.createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)
    lost = lost_writes(top_of(domain), last)
    return (
        lost,
        f"its next boot was from {top_of(domain)}, which lacks {len(lost)} confirmed writes",
    )


run(case)

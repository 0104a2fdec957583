"""A destination's daemon dies just as its new domain has resumed, so the domain runs there with no
definition. It gets an external snapshot, writes to the overlay, and is then shut down. When the
daemon is back, the domain's next boot must be from that overlay."""

# Breaks: B4 H3

from disk_jobs import disk_xml, overlay_on, top_of, works, writer_image
from harness import wait_for
from small import A, arriving_qemu, definitions, held_at, run, start_drain, with_breakpoints


def case(lab, fleet):
    base = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    with_breakpoints(lab, "db")
    fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    fleet.wait_until_listed({"db": A})
    with held_at(lab, "db", "resumed") as arrive:
        start_drain(lab, "r01", "--detach")
        arrive()
        host = arriving_qemu(lab, "db")[1]
        lab.command("strike", "kill", host)
    domain = fleet.domain(host, "db")
    assert works(domain) and not domain.isPersistent()
    overlay = lab.layout.guests / "db.overlay"
    overlay_on(domain, overlay)
    assert works(domain)
    domain.destroy()
    lab.command("undo", "kill")
    # It counts as having died as it was resumed, so it is booted again.
    wait_for(lambda: host in definitions(fleet, "db") and fleet.copy(host, "db").state == "running")
    domain = fleet.domain(host, "db")
    return top_of(domain) != str(overlay), f"it was booted from {top_of(domain)}"


run(case)

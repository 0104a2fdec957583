"""A domain is on a backup's overlay when its source's daemon dies in the pause, and libvirt lets it run on.
The backup ends: the overlay is committed and deleted. The next backup makes a new one of the same name.
When the daemon is back, the domain must run on.
With `once`, there is no second backup, and the deleted overlay must stay deleted.
With `control`, the daemon dies with no move open."""

# Breaks: C2 A2

import sys

import libvirt
from common import notes_on
from disk_jobs import disk_xml, overlay_on, pivot, works, writer_image
from harness import wait_for
from small import A, kill_source_in_the_pause, logged, run, soon, with_breakpoints


def case(lab, fleet):
    base = writer_image(lab.layout.guests / "db.qcow2", "qcow2")
    overlay = lab.layout.guests / "db.backup"
    with_breakpoints(lab, "db")
    domain = fleet.start(A, "db", devices=disk_xml(base, "qcow2"))
    overlay_on(domain, overlay)
    fleet.wait_until_listed({"db": A})
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    if "control" in sys.argv:
        lab.command("strike", "kill", A)
    else:
        kill_source_in_the_pause(lab, fleet, "db", "r01")
        assert notes_on(lab, A, "images")
    domain.blockCommit("vda", None, None, 0, libvirt.VIR_DOMAIN_BLOCK_COMMIT_ACTIVE)
    pivot(domain)
    overlay.unlink()
    if "once" not in sys.argv:
        overlay_on(domain, overlay)
    assert works(domain)
    lab.command("undo", "kill")
    wait_for(lambda: not notes_on(lab, A, "images"))
    soon(lambda: not notes_on(lab, A, "hold"), 20)
    is_paused = soon(lambda: states() != {A: "running"}, 10)
    logged(fleet, A, "replaced or deleted")
    if "once" in sys.argv:
        return overlay.exists(), f"the deleted overlay is back: {overlay.exists()}"
    return is_paused, f"its copies: {states()}"


run(case)

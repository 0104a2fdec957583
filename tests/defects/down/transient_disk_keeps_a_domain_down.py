"""A domain has a `<transient/>` disk, whose writes libvirt throws away when it stops. Its host loses power, and
returns. The domain must run again. With `control` the disk is an ordinary one.
"""

# Open: libvirt refuses to start it while the overlay of its last run is there, and nobody removes that.
# Breaks: C4 H4

import sys

from disk_jobs import disk_xml, works, writer_image
from small import A, run, soon
from test_restart_gate import hosts_running, note_on


def case(lab, fleet):
    more = "" if "control" in sys.argv else "<transient/>"
    disk = disk_xml(writer_image(lab.layout.guests / "base.raw"), more=more)
    assert works(fleet.start(A, "db", devices=disk))
    fleet.wait_until_listed({"db": A})
    fleet.cut_power(A)
    lab.command("undo")
    fleet.wait_for_libvirtd(A)
    soon(lambda: hosts_running(fleet, "db") or "TRANSIENT" in note_on(lab, "db"), 60)
    running = soon(lambda: hosts_running(fleet, "db"), 15)
    return not running, f"it runs on {running}; {note_on(lab, 'db')}"


run(case)

"""The source's daemon is killed in a move's last rounds, an administrator destroys the domain, and
run_dir is emptied. The next daemon must remove the move's link, which would keep the data of the
disk once that is deleted. With `control`, run_dir is kept.
"""

import sys

from harness import wait_for
from last_rounds import Guest
from small import A, run, soon
from test_domain_images import drain_held
from test_held_copies import empty_run_dir


def case(lab, fleet):
    guest = Guest(fleet, "web")
    links = lambda: [each.name for each in lab.layout.guests.glob(".gangway-*")]
    status = lab.layout.host(A).libvirt_run / "libvirt/qemu/web.xml"
    with drain_held(lab, "web", "stopping"):
        assert links() and "migration out" in status.read_text()
        lab.command("strike", "kill", A)
    # libvirtd 9.0 can crash if a domain is destroyed while it ends the job of a client that has gone.
    wait_for(lambda: "migration out" not in status.read_text())
    guest.domain.destroy()
    if "control" not in sys.argv:
        empty_run_dir(lab, A)
    lab.command("undo", "kill")
    wait_for(lambda: not fleet.running())
    return not soon(lambda: not links(), 15), f"beside its disk: {links()}"


run(case)

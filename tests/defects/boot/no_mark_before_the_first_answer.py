"""A rack is cut off before a new daemon has described a domain, which is then changed. A mark beside its
disk must say so, until the store has the change."""

# Breaks: B4 H3

import signal

from disk_jobs import disk_xml
from gangway_lab import processes
from harness import wait_for
from small import A, image, run, soon
from virt import libvirtd_of


def case(lab, fleet):
    domain = fleet.start(A, "web", devices=disk_xml(image(lab.layout.guests / "volume")))
    fleet.wait_until_listed({"web": A})
    marks = lambda: list(lab.layout.guests.glob(".gangway-changed-*"))
    lab.command("strike", "kill", A)
    libvirtd = libvirtd_of(lab, A)
    processes.send([libvirtd], signal.SIGSTOP)  # so that the next daemon cannot describe it yet
    lab.command("undo", "kill")
    wait_for(lambda: fleet.log(A).count("ready, with") == 2)
    lab.command("strike", "partition", "r01")
    processes.send([libvirtd], signal.SIGCONT)
    domain.setAutostart(1)
    is_marked = bool(soon(marks, 30))
    lab.command("undo", "partition")
    wait_for(lambda: not marks())
    return not is_marked, f"it was marked: {is_marked}"


run(case)

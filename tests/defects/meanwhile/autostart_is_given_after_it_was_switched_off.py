"""A destination's daemon dies as the domain resumes, before it has given it its autostart.
`virsh autostart --disable` then succeeds there. The next daemon must not undo that."""

# Open: libvirt sets no autostart during an incoming job, and to disable one that is off leaves no
# trace.
# Breaks: H1

from harness import wait_for
from small import run
from test_domain_arrivals import start
from test_domain_unsettled import arrive_without_a_daemon
from virt import move_files


def case(lab, fleet):
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    fleet.domain(host, "web").setAutostart(False)
    lab.command("undo", "kill")
    drain.wait(200)
    wait_for(lambda: not move_files(lab))
    return fleet.domain(host, "web").autostart(), f"its copies are {fleet.copies('web')}"


run(case)

"""The destination's daemon dies just after Finish. An administrator resumes the domain there, it is
later suspended on purpose, and libvirtd restarts. The next daemon must leave it suspended.
With `control`, libvirtd does not restart.
"""

import sys

import libvirt
from harness import wait_for
from small import run, soon
from test_domain_arrivals import start
from test_domain_owners import restart_libvirtd
from test_held_copies import kill_daemon_after_finish, resumes_on


def case(lab, fleet):
    start(lab, fleet, "web")
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    domain = fleet.domain(destination, "web")
    domain.resume()
    wait_for(lambda: resumes_on(lab, "web", destination))
    used = domain.vcpus()[0][0][2]
    wait_for(lambda: domain.vcpus()[0][0][2] > used + 30e6)  # a shorter run than 10 ms is missed
    domain.suspend()
    if "control" not in sys.argv:
        restart_libvirtd(lab, fleet, destination)
    wait_for(lambda: fleet.copies("web")[destination].state == "paused")
    lab.command("undo", "kill")
    drain.wait(200)
    domain = fleet.domain(destination, "web")
    runs = soon(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING, 2)
    return runs, f"its copies are {fleet.copies('web')}"


run(case)

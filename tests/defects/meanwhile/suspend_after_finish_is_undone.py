"""The destination's daemon dies just after Finish. An administrator resumes the domain there, and
it is later suspended on purpose. The next daemon must leave it suspended.
With `control`, the daemon is back before the suspend. With `empty`, run_dir is emptied.
"""

import sys

import libvirt
from harness import wait_for
from small import run, soon
from test_domain_arrivals import start
from test_held_copies import empty_run_dir, kill_daemon_after_finish, resumes_on


def case(lab, fleet):
    start(lab, fleet, "web")
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    domain = fleet.domain(destination, "web")
    domain.resume()
    wait_for(lambda: resumes_on(lab, "web", destination))
    used = domain.vcpus()[0][0][2]
    wait_for(lambda: domain.vcpus()[0][0][2] > used + 30e6)  # a shorter run than 10 ms is missed
    if "control" in sys.argv:
        lab.command("undo", "kill")
        drain.wait(200)
        lab.command("strike", "kill", destination)
    domain.suspend()
    if "empty" in sys.argv:
        empty_run_dir(lab, destination)
    lab.command("undo", "kill")
    drain.wait(200)
    runs = soon(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING, 2)
    return runs, f"its copies are {fleet.copies('web')}"


run(case)

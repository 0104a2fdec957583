"""The destination's daemon dies just after Finish, and its run_dir is emptied. The next daemon
must resume the domain all the same. With `control`, run_dir stays.
"""

import sys

from small import hosts_running, run, soon
from test_domain_arrivals import start
from test_held_copies import empty_run_dir, kill_daemon_after_finish


def case(lab, fleet):
    start(lab, fleet, "web")
    _, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    if "control" not in sys.argv:
        empty_run_dir(lab, destination)
    lab.command("undo", "kill")
    runs = soon(lambda: hosts_running(fleet, "web"), 20)
    return (
        not runs,
        f"its copies are {fleet.copies('web')}, and it is listed as {lab.vms().get('web')}",
    )


run(case)

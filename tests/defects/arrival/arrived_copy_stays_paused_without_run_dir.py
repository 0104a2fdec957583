"""The destination's daemon dies just after Finish, and its run_dir is emptied. Nothing says then
that the domain is to run, so it stays paused until somebody resumes it. With `control`, run_dir stays.
"""

# Open: expected to fail until this defect is fixed.

import sys

from small import run, soon
from test_domain_arrivals import start
from test_held_copies import empty_run_dir, kill_daemon_after_finish
from test_restart_gate import hosts_running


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

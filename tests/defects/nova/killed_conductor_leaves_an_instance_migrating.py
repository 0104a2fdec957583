"""nova-conductor is killed while it schedules a drain's migration, and starts again.

nova-scheduler is stopped for a moment, only so that the kill meets that step.
Control: nova-conductor lives on.
"""

# Slow: it starts a cloud of its own.

import os
import signal

from nova_case import Command, launch, main, need, within
from nova_lab import controller
from nova_lab.api import PLACEMENT, Api


def case(site, has_trigger):
    api, server = Api(site), launch(site, "r01-h01")
    held_by = lambda uuid: api.get(PLACEMENT, f"/allocations/{uuid}")["allocations"]
    schedulers = site.pids(naming="nova.cmd.scheduler")
    for pid in schedulers:
        os.kill(pid, signal.SIGSTOP)
    try:
        Command(site, "drain", "r01-h01", "--max-pause", "5s")
        need("the scheduling", lambda: any(held_by(m["uuid"]) for m in server.migrations()))
        if has_trigger:
            site.kill(naming="nova.cmd.conductor")
            controller.start_service(site, "nova", "conductor")
    finally:
        for pid in schedulers:
            os.kill(pid, signal.SIGCONT)
    # The conductor has two minutes to hand its migration over.
    has_ended = lambda: server.history()[0][3] != "accepted" and not server.task()
    if not within(240, lambda: has_ended() and not server.disagreements(), rest=3):
        return f"it is {server.state()}, after {server.history()}: {server.disagreements()}"


main(case)

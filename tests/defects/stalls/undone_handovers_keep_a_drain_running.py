"""Every destination fails to resume a domain, since another process locks its disk in the pause, so each handover is undone.
That is no progress: the drain must give up after 2 minutes, and end within 90 s more.
With `late` the domain is started after the drain, which a dead daemon keeps open. With `control` each attempt fails before its handover."""

# Open: each handover starts the 2 minutes again, even one that is then undone.
# Slow: it waits for the drain's limit.
# Breaks: E5

import sys
import time

from common import ask
from domains import disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from small import A, A2, B, B2, arriving_qemu, image, run, soon, start_drain, with_breakpoints
from test_domain_arrivals import keep_writers_out


def case(lab, fleet):
    with_breakpoints(lab, "db")
    volume, points = image(lab.layout.guests / "volume"), Breakpoints(lab.layout)
    points.set("db", "paused", None)
    if "late" in sys.argv:
        fleet.start(A2, "stuck")
        fleet.wait_until_listed({"stuck": A2})
        lab.command("strike", "kill", A2)
        drain = start_drain(lab, "r01")
        wait_for(lambda: ask(lab, "drains", "list"))
        fleet.start(A, "db", devices=disk(volume))
    else:
        fleet.start(A, "db", devices=disk(volume))
        fleet.wait_until_listed({"db": A})
        drain = start_drain(lab, "r01")
    began, attempts = time.monotonic(), 0
    took = lambda: time.monotonic() - began
    undone = lambda: sum(fleet.log(host).count("it goes back to its source") for host in (B, B2))
    stalled = lambda: any(event["kind"] == "stalled" for event in ask(lab, "events"))
    limit = 480 if "long" in sys.argv else 220
    while drain.poll() is None and took() < limit:
        if not soon(lambda: points.caught_on("db", "paused"), 1):
            continue
        attempts, before = attempts + 1, undone()
        with open(volume) as holder:
            if "control" in sys.argv:
                processes.kill([arriving_qemu(lab, "db")[0]])
            else:
                keep_writers_out(holder)
            points.release("db", "paused", None)
            if "control" in sys.argv:
                time.sleep(0.1)
            else:
                soon(lambda: undone() > before, 30)
            points.set("db", "paused", None)
    points.release("db", "paused", None)
    said = (lab.folder / "drain.txt").read_text()[-400:]
    return took() >= 220, (
        f"after {took():.0f} s, {attempts} attempts and {undone()} undone handovers its status is "
        f"{drain.poll()}; stalled: {stalled()}; {fleet.copies('db')}; {said!r}"
    )


run(case, hosts=(2, 2))

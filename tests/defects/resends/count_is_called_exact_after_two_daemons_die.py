"""The daemons of a source and of its receiver die together. The report counts too few resends, and
calls its count exact.

docs/known-issues.md says of a count that two such failures make too low: "The report then says so."
A receiver tells its mirror of a crossing up to 100 ms later (dedup/record_writer.cc), so the last
ones die with it. But `may_have_lost_record()` in control/drain/resend_counter.cc believes that a
rack forgets nothing unless `copies` of its hosts were out.

control: only the receiver's daemon dies.
"""

# Slow: its set-up is a race with those 100 ms.

import os
import signal

from gangway_lab import processes
from recorded_case import IS_CONTROL, main, need
from recorded_resends import arrived, begin_drain, judge, start_still


def case(rig):
    start_still(rig, "web", "r01-h01", 3000)
    daemons = {name: host["pid"] for name, host in rig.lab.hosts().items()}
    id = begin_drain(rig, ["r01"], 20)
    need(rig.soon(60, lambda: arrived(rig)[0] > 500, 0.05), "pages cross")
    receiver = need(rig.vms()[0]["destination"], "the move is open")
    # With this process the receiver's pages would outlast its daemon, and none would cross again.
    folder = str(rig.layout.host(receiver).run_dir / "page-caches")
    words = ((int(pid), processes.arguments(pid)) for pid in os.listdir("/proc") if pid.isdigit())
    holders = [pid for pid, w in words if w[:1] == ["gangway-cache"] and w[1].startswith(folder)]
    log = rig.layout.host(receiver).arrivals
    size = log.stat().st_size
    need(rig.soon(10, lambda: log.stat().st_size > size + 200, 0.001), "another batch arrives")
    victims = [receiver] if IS_CONTROL else [receiver, "r01-h01"]
    for pid in [daemons[host] for host in victims] + holders:
        os.kill(pid, signal.SIGKILL)
    for host in victims:
        rig.strike("kill", host)()  # restarts it, as systemd would
    return judge(rig, id)


main(case)

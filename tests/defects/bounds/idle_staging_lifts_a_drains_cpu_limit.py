"""A finished staging of another host waits for its window. A drain with `--cpu` then runs into the
same rack, and its destination's daemon takes far more than that. The staging's default limit, a
loose average, has replaced the drain's strict one, since its number is a little lower.

control: there is no staging. It needs four idle cores.
"""

# Slow: it needs four idle cores.

import os
import time

from pages_lab import CONTROL, ask, lab_up, live_hosts, run, write_memory
from gangway_lab import arrivals
from harness import wait_for
from virt import Hosts, cluster
from domains import xml
from gangway_lab.processes import cpu_seconds

CORES = 1.05  # each host has two, so the default is 1
SIZE = 2 << 30
SLACK = 1.05  # as in tests/e2e/test_cpu_limit.py


def case():
    document = cluster(hosts=(2, 1), cap="20Gbps", user="root")
    del document["vms"], document["core"]["tenants"]
    document["core"]["link"] = "40Gbps"
    for rack in document["racks"]:
        rack |= {"host_memory": "6GiB", "host_cores": 2}
    with lab_up(document) as lab:
        hosts = Hosts(lab)
        hosts.connection("r01-h01").defineXML(xml("small")).create()
        hosts.connection("r01-h02").defineXML(xml("large").replace(">32<", ">2048<")).create()
        write_memory(lab, "large", SIZE, lambda: os.urandom(2 << 20))
        wait_for(lambda: len(lab.vms()) == 2 and len(live_hosts(lab)) == 3)
        if not CONTROL:
            ask(lab, "stage", "r01-h01", "--to", "r02", statuses=[0])

        # The destination has no guests, so it hashes nothing in the background. The samples end
        # well before the pause, which is outside the limit.
        daemon, log = lab.hosts()["r02-h01"]["pid"], lab.layout.host("r02-h01").arrivals
        drain = lab.start_drain("r01-h02", "--to", "r02", "--cpu", str(CORES), "--cap", "20Gbps")
        rows = []
        while not log.exists() or log.stat().st_size < 0.9 * SIZE / 4096 * arrivals.DIGEST:
            assert drain.poll() is None
            rows.append((time.monotonic(), cpu_seconds(daemon), time.monotonic()))
            time.sleep(0.02)
        assert drain.wait(100) == 0
        used = []
        for n, (begin, before, _) in enumerate(rows):
            if last := next((row for row in rows[n:] if row[2] - begin >= 1), None):
                used.append((last[1] - before) / (last[2] - begin))
        return max(used) <= CORES * SLACK, (
            f"under --cpu {CORES}, the destination's worst second had {max(used):.2f} cores"
        )


run(case)

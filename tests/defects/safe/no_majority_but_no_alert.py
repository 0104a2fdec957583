"""The store loses its majority, and the coordinator's daemon lives on. operations.md says that
GangwayNoCoordinator then fires. Its rule is absent(gangway_coordinator == 1), and that metric
stays 1. `host list` and `rack list` answer too, with no warning.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import lab_up
from harness import scenario, vms
from https import Api, api_addresses
from steps import coordinator, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(2, 2))) as lab:
        leader = coordinator(lab)
        address = api_addresses(lab)[int(leader[-1]) - 1]
        for other in {"control-1", "control-2", "control-3"} - {leader}:
            lab.command("strike", "power-loss", other)
        time.sleep(75)  # the alert waits a minute
        print("vm list:", last_line(lab, "--timeout", "5s", "vm", "list"))
        metrics = Api(lab, address=address).send("GET /metrics").body.decode().splitlines()
        (metric,) = [line for line in metrics if line.startswith("gangway_coordinator ")]
        print(f"{leader}: {metric}")
        return (
            metric.endswith(" 1"),
            f"75 s after the store lost its majority, {leader} reports {metric}",
        )


judge(case)

"""Two hosts of r01 each run a domain called `web`. Of the two hosts of r02, one has a `web` already.
So one of them must stay, and the dry run and the doctor must say so. With `control`, the names differ."""

import sys
from common import attempt
from harness import wait_for
from small import A, A2, B, run

IS_CONTROL = "control" in sys.argv


def case(lab, fleet):
    for host, name in (A, "web"), (A2, "db" if IS_CONTROL else "web"), (B, "web"):
        fleet.start(host, name)
    wait_for(lambda: len(lab.vms()) == 3)
    foretold, plan = attempt(lab, "drain", "r01", "--max-pause", "60s", "--dry-run")
    doctor, _ = attempt(lab, "doctor", "r01", "--max-pause", "60s")
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=160)
    print(plan, *said.splitlines()[-2:], sep="\n")
    assert {foretold, doctor, status} <= {0, 3}
    verdict = (
        f"the dry run exits with {foretold}, the doctor with {doctor}, the drain with {status}"
    )
    return status != 0 and 0 in (foretold, doctor), verdict


run(case, hosts=(2, 2))

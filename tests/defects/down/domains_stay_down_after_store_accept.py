"""A site loses its power and its store. The hosts return, and the empty store is accepted. No domain
starts, although each had autostart and every host answers. With `control`, the store survives.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: C4 H4

import sys

from common import ask
from harness import wait_for
from small import A, run, soon
from test_restart_gate import hosts_running
from test_wrong_store import await_marks, disputing, exchange_store


def case(lab, fleet):
    fleet.start(A, "db", autostart=True)
    fleet.wait_until_listed({"db": A})
    await_marks(lab)
    put_back = "real" if "control" in sys.argv else None
    exchange_store(lab, save_as="real", put_back=put_back, also_off=["r01", "r02"])
    if not put_back:
        wait_for(lambda: len(disputing(lab)) == 3)
        lab.gangway("store", "accept", ask(lab, "status")["store_id"])
    wait_for(lambda: sum(host["live"] for host in ask(lab, "host", "list")) == 3)
    runs = soon(lambda: hosts_running(fleet, "db"), 25)
    return not runs, f"the domain is {fleet.copies('db')}"


run(case)

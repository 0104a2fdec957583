"""The source's daemon dies after its pause, the move commits without it, and its run_dir is
emptied. The next daemon must end the spare copy. With `control`, run_dir stays.
"""

import sys

from harness import wait_for
from small import A, run, soon
from test_domain_arrivals import drain_held, start
from test_held_copies import empty_run_dir, holders


def case(lab, fleet):
    start(lab, fleet, "web")
    with drain_held(lab, "web", "resumed") as (drain, _, destination):
        lab.command("strike", "kill", A)
    wait_for(lambda: not lab.vms()["web"]["uncommitted_source"])
    if "control" not in sys.argv:
        empty_run_dir(lab, A)
    lab.command("undo", "kill")
    has_ended = soon(lambda: list(fleet.copies("web")) == [destination], 30)
    return not has_ended, f"its copies are {fleet.copies('web')}; holders: {len(holders(lab))}"


run(case)

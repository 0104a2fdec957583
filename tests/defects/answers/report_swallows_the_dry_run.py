"""`gangway drain r01 --report $FILE --dry-run`, with FILE unset. It must be refused, or be a dry run.
With `control` FILE is set.
"""

# Breaks: E10 F9

import contextlib

from common import ask, attempt, lab_up
from harness import scenario
from ops import WITH_TRIGGER, judge


def case():
    with lab_up(scenario()) as lab, contextlib.chdir(lab.folder):
        file = [] if WITH_TRIGGER else ["plan.json"]
        status, _ = attempt(
            lab, "drain", "r01", "--max-pause", "60s", "--report", *file, "--dry-run"
        )
        drains = ask(lab, "drains", "list")
        left = sum(guest["rack"] != "r01" for guest in lab.vms().values())
        return bool(drains), f"status {status}, {len(drains)} drains, {left} guests have left r01"


judge(case)

"""One seed of the simulator. A domain is migrated on as it arrives, and is later down with no reason in the list."""

# Open: the cause is not known.

import subprocess

from harness import BIN
from ops import judge


def case():
    command = [BIN.parent / "tests/sim/gangway-sim", "--domains", "--seed", "10085950"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    objections = [line for line in done.stdout.splitlines() if "VIOLATION" in line]
    return done.returncode != 0, objections[0] if objections else "the seed passes"


judge(case)

"""A host comes back with an empty vault on a disk that is full for good, and restores a guest. The record must stop
naming it as a holder of that guest's image. This replays a seed of the simulator, which a later change can turn into
another story."""

# Open: the cause is not known.

import subprocess

from harness import BIN
from ops import judge


def case():
    command = [BIN.parent / "tests/sim/gangway-sim", "--seed", "10031578"]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    objections = [line for line in done.stdout.splitlines() if "VIOLATION" in line]
    return done.returncode != 0, objections[0] if objections else "the seed passes"


judge(case)

"""The control hosts keep the `rack` of the shipped control.toml. Nothing then says where they stand,
so a whole rack must not be drained. With `control`, they say that they are outside."""

import sys
import tomllib
from pathlib import Path

from common import attempt
from small import CONTROL, reconfigure, run

EXAMPLE = tomllib.loads((Path(__file__).parents[3] / "packaging/examples/control.toml").read_text())
IS_CONTROL = "control" in sys.argv


def case(lab, fleet):
    rack = "outside" if IS_CONTROL else EXAMPLE["rack"]
    reconfigure(lab, CONTROL, lambda config: config.update(rack=rack))
    status, said = attempt(lab, "drain", "r01")
    is_refused = status == 1 and "could not be switched off" in said
    return is_refused == IS_CONTROL, f"the drain exited with {status}: {said.strip()[-300:]}"


run(case, hosts=(1, 1))

"""A host has been drained and switched off. The power probe is right, and takes 12 s: as long as 3 s for each
of 64 hosts, since 16 run at once. The list of drains must come within the 10 s that the web page waits for it.
With `control`, the probe is quick."""

# Open: each list of the drains waits for a new probe of every drained host that is off.
# Breaks: F12

import sys
import time

from common import ask
from harness import wait_for
from https import Api
from small import A, drain, run

PROBE_SECONDS, PAGE_WAITS = 12, 10


def case(lab, fleet):
    status, said = drain(lab, "r01")
    assert status == 0, said
    fleet.cut_power(A)
    wait_for(lambda: not any(h["live"] for h in ask(lab, "host", "list") if h["name"] == A))
    if "control" not in sys.argv:
        first, _, rest = lab.layout.power_probe.read_text().partition("\n")
        lab.set_probe(f"{first}\nsleep {PROBE_SECONDS}\n{rest}")
    api, began = Api(lab), time.monotonic()
    api.json("GET /v1/drains")
    seconds = time.monotonic() - began
    return seconds > PAGE_WAITS, f"the list took {seconds:.1f} s"


run(case, hosts=(1, 1))

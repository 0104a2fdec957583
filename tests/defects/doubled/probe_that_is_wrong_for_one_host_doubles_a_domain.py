"""The power probe says "off" for one live host, as after a mistake in the list of outlets, and is
right for the others. That host is cut off, and its domain is started elsewhere. With `control`, the
probe is right.
"""

# Open: the probe is tried on a live host only every minute, and here it goes wrong in between.
# Breaks: A5 H4

import sys

from small import A, run, soon
from test_restart_gate import hosts_running


def case(lab, fleet):
    if "control" not in sys.argv:
        lab.layout.power_probe.write_text(f'#!/bin/sh\n[ "$1" = {A} ] && exit 2\nexit 0\n')
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "partition", "r01")
    both = soon(lambda: len(hosts_running(fleet, "web")) > 1, 30)
    return both, f"the domain runs on {hosts_running(fleet, 'web')}"


run(case)

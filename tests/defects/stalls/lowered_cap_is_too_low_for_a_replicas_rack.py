"""No fault. A host is drained into a named rack, and its replica of another guest's image goes to
r03, which has a control host. The drain's cap is then lowered to 2 Mbps, which is too low for r03,
and would slow every drain to one move a second. Either that is refused, or r03 does not get it.
With `control`, the drain has that cap from the start.
"""

# Slow: answers_test.cc has the same case in a second.

import sys

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from replica_brings_too_low_a_cap import start_beside
from small import held_at, soon
from steps import STILL, all_live, coordinator, judge


def cap_of(lab, name):
    (rack,) = [each for each in ask(lab, "status")["racks"] if each["name"] == name]
    return int(rack["uplink"]["cap_bits_per_second"])


def case():
    guests = vms("web", count=2, memory="2MiB", **STILL)
    with lab_up(scenario(guests, hosts=(2, 2), cap="400Mbps", host_memory="3MiB")) as lab:
        lab.gangway("drain", "r01", "--to", "r02", "--max-pause", "60s")
        lab.gangway("uncordon", "r01")
        control = lab.hosts()[coordinator(lab)]
        daemons = [start_beside(lab, control, name) for name in ("r03-h01", "r03-h02")]
        try:
            all_live(lab, 6)
            assert attempt(lab, "rack", "set-cap", "r03", "2Mbps")[0] == 2
            (leaving,) = [name for name, vm in lab.vms().items() if vm["host"] == "r02-h01"]
            with held_at(lab, leaving, "paused"):  # so that the drain stays open
                cap = "2Mbps" if "control" in sys.argv else "80Mbps"
                lab.start_drain("r02-h01", "--to", "r01", "--cap", cap)
                wait_for(lambda: "goes to r03" in lab.gangway("events").stdout, 30)
                if "control" not in sys.argv:
                    wait_for(lambda: cap_of(lab, "r03") == 80e6, 30)
                    assert attempt(lab, "drains", "set-cap", "2Mbps")[0] in (0, 2)
                is_too_low = soon(lambda: cap_of(lab, "r03") == 2e6, 5)
                return is_too_low, f"r03 has a cap of {cap_of(lab, 'r03') / 1e6} Mbps"
        finally:
            for daemon in daemons:
                daemon.kill()


judge(case)

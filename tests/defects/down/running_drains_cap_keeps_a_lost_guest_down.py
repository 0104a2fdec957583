"""A rack is being drained under a low cap, and one of its hosts loses power. Its guest is restored
across the uplink under that cap, and is down for over a minute. With `control`, the drain is paused.
"""

# Open: expected to fail until this defect is fixed.
# Breaks: C4

from common import lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge, within


def case():
    family = vms(count=1, memory="40MiB", zero=0, pools={}, compress=1.0, dirty="0kB/s")
    with lab_up(scenario(family, hosts=(2, 3), cap="400Mbps")) as lab:
        guest = lambda: lab.vms()["web-0001"]
        lab.drain("r01")
        lab.gangway("uncordon", "r01")
        lab.gangway("drain", "r02", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
        if not WITH_TRIGGER:
            lab.gangway("drains", "pause")
        lost = guest()["host"]
        lab.command("strike", "power-loss", lost)
        is_back = within(65, lambda: (vm := guest())["host"] != lost and vm["state"] == "running")
        return not is_back, f"the guest is {guest()['state']} on {guest()['host']}"


judge(case)

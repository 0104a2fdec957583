"""Two hosts of a rack are staged by two commands. The second staging is queued behind the first, which
fills the cap. That wait is no stall, so no leader may be deposed.
Control: one command stages both hosts."""

# Slow: it waits for the 2 minutes.

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge, within


def case():
    guests = vms(count=8, memory="32MiB", zero=0, pools={}, dirty="0kB/s")
    with lab_up(scenario(guests, hosts=(2, 2), host_memory="512MiB"), "--loopback") as lab:
        staged = lambda: [each["staged"] for each in ask(lab, "drains", "list")]
        hosts = ["r01-h01", "r01-h02"]
        for places in [hosts[:1], hosts[1:]] if WITH_TRIGGER else [hosts]:
            lab.gangway("stage", *places, "--to", "r02", "--cap", "3Mbps", "--detach")
            wait_for(lambda: min(each["seconds"] for each in staged()) > 4)  # the uplink is full
        print("passes under way:", running := [each["staging_guests"] for each in staged()])
        assert (0 in running) == WITH_TRIGGER
        deposed = lambda: [e["subject"] for e in ask(lab, "events") if e["kind"] == "deposed"]
        return bool(within(140, deposed)), f"the leaders deposed are {deposed()}"


judge(case)

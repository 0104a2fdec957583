"""A script starts a drain with `--detach`, and hands its id to `drains watch`. The drain is refused,
so the id is empty, which is taken for "the latest drain". With `control` there was no earlier drain.
"""

# Breaks: E4 F9

from common import lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(1, 2, 1))) as lab:
        if WITH_TRIGGER:
            lab.gangway("drain", "r03")
        refused = lab.gangway("drain", "r01", "--cap", "1Mbps", "--detach", "--json", status=2)
        drain = refused.stdout.strip()
        watched, line = last_line(lab, "drains", "watch", drain)
        print(f"drains watch {drain!r}:", watched, line)
        assert {vm["rack"] for vm in lab.vms().values()} == {"r01"}

        return watched == 0, f"`drains watch` with an empty id exits with {watched}; r01 is full"


judge(case)

"""Two clones run in a rack of two hosts, and one of those is drained. Its guest goes to another rack,
and so does its replica of the other guest's image. The same pages cross for both."""

# Open: expected to fail until this defect is fixed.

from common import ask, lab_up
from harness import scenario, vms
from ops import judge


def case():
    clones = vms(count=2, memory="8MiB", zero=0, pools={"os": 1.0}, dirty="0kB/s")
    with lab_up(scenario(clones, hosts=(2, 2), host_memory="12MiB")) as lab:
        lab.drain("r01")
        lab.gangway("uncordon", "r01")
        lab.gangway("drain", "r02-h01", "--max-pause", "60s")
        drain = max(ask(lab, "drains", "list"), key=lambda each: int(each["pages_off_rack"]))
        moved, copied = int(drain["pages"]["crossed"]), int(drain["pages_off_rack"])
        return (
            moved > 0 and copied > 0,
            f"{moved} pages crossed for the move, {copied} for the replica",
        )


judge(case)

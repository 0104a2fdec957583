"""The plan for one tiny domain is far from the time that its drain takes, and `--deadline` goes by
that plan. Control: the cap is so low that it decides the time."""

# Open: a short drain's time is that of libvirt and QEMU on these hosts, which no dry run can measure.
# Breaks: E10
# Slow: its result depends on the machine's speed.

from common import ask, lab_up
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site
from harness import scenario, vms
from steps import STILL


def compare(lab):
    planned = ask(lab, "drain", "r01", "--dry-run", *PAUSE)["seconds"]
    took = ask(lab, "drain", "r01", *PAUSE)["elapsed_seconds"]
    return not 2 / 3 < took / planned < 1.5, f"planned {planned:.1f} s, and took {took:.1f} s"


def case():
    if not WITH_TRIGGER:
        with lab_up(scenario(vms(count=4, memory="16MiB", **STILL), cap="10Mbps")) as lab:
            return compare(lab)
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        return compare(fleet.lab)


judge(case)

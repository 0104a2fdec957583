"""`gangway drain "$rack-h01" && poweroff`, with $rack unset. The word -h01 is read as -h, so the command
prints its help and exits with 0, which means "safe". Control: the variable is the whole word."""

from fleet_lab import WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        status, _ = fleet.run("drain", "-h01" if WITH_TRIGGER else "")
        return status == 0, f"it exited with {status}, and libvirt has {fleet.active()}"


judge(case)

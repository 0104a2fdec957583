"""`vm move` is to exit with 0 only if each named guest runs in the named place. For a guest whose last
list puts it there, it asks nobody, although it knows that the host is silent. Control: the host has power."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 2)) as fleet:
        fleet.populate(db="r02-h01", web="r01-h01")
        if WITH_TRIGGER:
            fleet.cut_power("r02-h01", confirm=False)
            wait_for(lambda: not fleet.is_live("r02-h01"))
        status, _ = fleet.run("vm", "move", "db", "--to", "r02", *PAUSE)
        there = fleet.active("r02")
        return status == 0 and "db" not in there, f"it exited with {status}, and r02 runs {there}"


judge(case)

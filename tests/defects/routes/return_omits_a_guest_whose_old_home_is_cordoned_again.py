"""As in return_omits_a_guest_for_an_old_drains_sake.py, but the guest's old home r02 is cordoned again
before the return. That hides when its old cordon ended. Control: r02 is not cordoned again."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(db="r02-h01")
        fleet.must("drain", "r02", "--to", "r03", *PAUSE)
        fleet.must("uncordon", "r02")
        fleet.must("vm", "move", "db", "--to", "r01", *PAUSE)
        fleet.must("drain", "r01", "--to", "r03", *PAUSE)
        fleet.must("vm", "move", "db", "--to", "r02", *PAUSE)
        if WITH_TRIGGER:
            fleet.must("cordon", "r02")
        status, said = fleet.run("uncordon", "r01", "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r01-h01", f"db, of r01-h01, is on {host}; the return exited with {status}"


judge(case)

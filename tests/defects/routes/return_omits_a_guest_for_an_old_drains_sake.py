"""An old drain took a guest out of r02, which was uncordoned without a return. `vm move` then gave the
guest a new home in r01. While r01 is drained, `vm move` parks the guest in r02. That counts as undoing
the old drain and all moves since, so `uncordon r01 --return` exits with 0, and neither moves nor names
the guest. Control: the guest first left r02 by `vm move`, and not by a drain."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(db="r02-h01")
        if WITH_TRIGGER:
            fleet.must("drain", "r02", "--to", "r03", *PAUSE)
            fleet.must("uncordon", "r02")
        fleet.must("vm", "move", "db", "--to", "r01", *PAUSE)
        fleet.must("drain", "r01", "--to", "r03", *PAUSE)
        fleet.must("vm", "move", "db", "--to", "r02", *PAUSE)
        status, said = fleet.run("uncordon", "r01", "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r01-h01", f"db, of r01-h01, is on {host}; the return exited with {status}"


judge(case)

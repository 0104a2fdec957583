"""A return is to go by the drains "since the cordon". With none, it takes the last one before it, which
was returned long ago, and so undoes a later `vm move`. Control: r01 is drained, and not only cordoned."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        fleet.must("drain", "r01", *PAUSE)
        fleet.must("uncordon", "r01", "--return", *PAUSE)
        fleet.must("vm", "move", "db", "--to", "r02", *PAUSE)
        fleet.must("cordon" if WITH_TRIGGER else "drain", "r01")
        fleet.run("uncordon", "r01", "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r02-h01", f"no drain since the cordon has moved db, and it is on {host}"


judge(case)

"""r01-h01 is drained into r02, and later all of r01. The first return to both cannot bring the guest
back, since r01-h01 is down, and is repeated as the manual says. But the cordons are now lifted, so
`cordon_began()` takes the rack's later one for the host too, and the host's own drain no longer counts.
The repeat exits with 0 and says that every guest is back. Control: r01 is not drained as a whole."""

# Slow: the first return waits for a host that is down.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((2, 1)) as fleet:
        fleet.populate(db="r01-h01", web="r01-h02")
        places = ["r01-h01", "r01"] if WITH_TRIGGER else ["r01-h01"]
        for place in places:
            fleet.must("drain", place, "--to", "r02", *PAUSE)
        fleet.lab.command("strike", "power-loss", "r01-h01")
        wait_for(lambda: not fleet.is_live("r01-h01"))
        status, said = fleet.run("uncordon", *places, "--return", *PAUSE)
        assert status == 3 and "db" in said
        fleet.lab.command("undo", "power-loss")
        fleet.wait_until_live()
        status, _ = fleet.run("uncordon", *places, "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r01-h01", f"the repeat exited with {status}, and db is on {host}"


judge(case)

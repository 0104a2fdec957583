"""`roll --return` stops, and the administrator uncordons the rack until the next window. The repeated
roll returns only those of the drains since the new cordon: nobody. It ends as done, with status 0.
Control: the rack stays cordoned."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        assert (
            fleet.run("roll", "r01", "--return", "--reboots=false", "--run", "false", *PAUSE)[0]
            == 1
        )
        if WITH_TRIGGER:
            fleet.run("uncordon", "r01")
        status, text = fleet.run(
            "roll", "r01", "--return", "--reboots=false", "--run", "true", *PAUSE
        )
        host = fleet.active()["db"]
        return (
            status == 0 and host != "r01-h01",
            f"the roll exited with {status}, and db is on {host}",
        )


judge(case)

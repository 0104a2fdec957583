"""With --at-once 2, the roll cordons r01 and r02 together. If r02 is empty, the dry run leaves it out,
plans r01's guests into it, and exits with 0. The roll then stops at once: they fit nowhere else.
Control: r02 has a guest too."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1, 1)) as fleet:
        fleet.populate(
            **{"db-1": "r01-h01", "db-2": "r03-h01"}, **({} if WITH_TRIGGER else {"web": "r02-h01"})
        )
        fleet.must("vm", "label", "db-1", "db-2", "--group", "db")
        fleet.must("group", "set", "db", "--separate-racks")
        roll = [
            "roll",
            "r01",
            "r02",
            "--at-once",
            "2",
            "--reboots=false",
            "--run",
            "sleep 5",
            *PAUSE,
        ]
        foretold, _ = fleet.run(*roll, "--dry-run")
        real, _ = fleet.run(*roll)
        return (
            foretold == 0 and real != 0,
            f"the dry run exited with {foretold}, and the roll with {real}",
        )


judge(case)

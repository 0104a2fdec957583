"""r01 must be emptied at once, and the rest of the fleet has room for only some of its guests. `db` has priority 100, and is the
smallest. The drain gives all the room to guests of priority 0, and refuses `db`. Control: there is room for all."""

from domains import xml
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 2)) as fleet:
        for host in ("r02-h01", "r02-h02"):
            fleet.edit(
                host, lambda config: config.update(memory="68MiB" if WITH_TRIGGER else "132MiB")
            )
        fleet.restart(["r02-h01", "r02-h02"])
        for name in ("batch1", "batch2"):
            fleet.connection("r01-h01").defineXML(xml(name).replace(">32<", ">64<")).create()
        fleet.populate(db="r01-h01")
        wait_for(lambda: len(fleet.running()) == 3)
        fleet.must("vm", "label", "db", "--group", "db")
        fleet.must("group", "set", "db", "--priority", "100")
        fleet.run("drain", "r01", "--dry-run", *PAUSE)
        status, _ = fleet.run("drain", "r01", *PAUSE)
        assert (out := sorted(fleet.active("r02")))
        return "db" not in out, f"the drain exited with {status}; out of r01: {out}"


judge(case)

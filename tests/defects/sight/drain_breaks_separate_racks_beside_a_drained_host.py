"""r02-h01 is drained, and db-2 is then started there with virsh. Its daemon goes down. A new coordinator
takes the old drain for proof that the host is empty, and plans db-1 into that rack.
Control: the host is only cordoned."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 3)) as fleet:
        fleet.must("drain" if WITH_TRIGGER else "cordon", "r02-h01")
        fleet.populate(**{"db-1": "r01-h01", "db-2": "r02-h01"})
        fleet.must("vm", "label", "db-1", "db-2", "--group", "db")
        fleet.lab.command("strike", "kill", "r02-h01")
        wait_for(lambda: not fleet.is_live("r02-h01"))
        fleet.change_coordinator()
        fleet.wait_until_live(["r01-h01", "r02-h02", "r02-h03"])
        plan = ["drain", "r01", "--dry-run", *PAUSE]
        wait_for(lambda: fleet.run(*plan)[0] == 0)
        fleet.must("group", "set", "db", "--separate-racks")
        status, _ = fleet.run(*plan)
        return status == 0, f"the plan to move db-1 into db-2's rack exits with {status}"


judge(case)

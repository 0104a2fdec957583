"""db-2 runs on r02-h01, whose daemon is down. A new coordinator has never had that host's list, takes
r02 for free of the group, and moves db-1 there. Control: the coordinator does not change."""


from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 3)) as fleet:
        fleet.populate(**{"db-1": "r01-h01", "db-2": "r02-h01"})
        fleet.must("vm", "label", "db-1", "db-2", "--group", "db")
        fleet.must("group", "set", "db", "--separate-racks")
        fleet.lab.command("strike", "kill", "r02-h01")
        wait_for(lambda: not fleet.is_live("r02-h01"))
        if WITH_TRIGGER:
            fleet.change_coordinator()
        fleet.wait_until_live(["r01-h01", "r02-h02", "r02-h03"])
        client = fleet.spawn("drain", "r01", *PAUSE)
        within(40, lambda: client.poll() is not None)  # it may rightly wait for the silent host
        print(client.said(), f"[exit {client.returncode}]")
        places = fleet.active()
        return (
            places["db-1"][:3] == places["db-2"][:3],
            f"with --separate-racks, libvirt has {places}",
        )


judge(case)

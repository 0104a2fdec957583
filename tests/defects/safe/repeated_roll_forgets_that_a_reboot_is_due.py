"""The command of a roll with --reboots has queued r01's reboot, so the rack is held and `uncordon` is
refused. The client is lost, and the roll is repeated with --reboots=false. That replaces the stored
request, also for the command that has run. The guest returns, and the queued reboot kills it.
Control: the repeat has --reboots too."""

# Slow: it watches a held rack for 20 s.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1)) as fleet:
        fleet.populate(db="r01-h01")
        roll = ["roll", "r01", "--return", "--run", "echo the reboot is queued", *PAUSE]
        first = fleet.spawn(*roll, "--reboots")
        steps = lambda: [each["racks"][0]["step"] for each in fleet.ask("rolls", "list")]
        wait_for(lambda: steps() == ["BOOTING"])
        first.kill()
        assert fleet.run("uncordon", "r01", "--force")[0] == 1, "the rack should be held"
        second = fleet.spawn(*roll, "--reboots=false" if WITH_TRIGGER else "--reboots")
        within(20, lambda: second.poll() is not None)
        print(second.said())
        status, there = second.poll(), fleet.active("r01")
        fleet.lab.command("strike", "power-loss", "r01", "--no-confirm")
        if not there:
            return False, "r01 stayed empty until its reboot"
        return True, (
            f"before the reboot, r01 got {there} and the roll exited with {status}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)

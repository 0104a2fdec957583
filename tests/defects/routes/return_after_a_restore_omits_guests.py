"""The store's backup is taken during a drain of r01, and is restored and accepted after that drain has ended.
`uncordon r01 --return` then exits with 0 and says "Every guest is on r01", while a guest that left after the backup runs in r02.
Control: the backup is taken after the drain."""

from domain_site import CONTROL, accept, back_up, is_only_on, restore, slow_arrival
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((2, 2)) as fleet:
        fleet.populate(quick="r01-h01", slow="r01-h02")
        with slow_arrival(fleet, "slow"):
            drain = fleet.spawn("drain", "r01", *PAUSE)
            wait_for(lambda: is_only_on(fleet, "quick", "r02"), 30)
            backup = WITH_TRIGGER and back_up(fleet.lab)
        assert drain.wait(90) == 0, drain.said()
        backup = backup or back_up(fleet.lab)
        for host in CONTROL:
            fleet.lab.command("strike", "kill", host)
        restore(fleet.lab, backup)
        fleet.lab.command("undo", "kill")
        accept(fleet)
        wait_for(lambda: not fleet.ask("status")["open_drains"] and len(fleet.running()) == 2, 60)
        status, text = fleet.run("uncordon", "r01", "--return", *PAUSE)
        away = sorted(fleet.active("r02"))
        return (
            bool(away) and status == 0,
            f"the return exited with {status}; running in r02: {away or 'none'}",
        )


judge(case)

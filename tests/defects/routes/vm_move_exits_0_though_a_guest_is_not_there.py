"""`vm move quick slow --to r02` has moved `quick`, and still works on `slow`. A colleague moves `quick` back to r01.
The first command then exits with 0, which its help explains as "all are there".
With the argument `stop`, the owner stops `quick` in place of that. Control: nobody touches `quick`."""

import sys
from domain_site import is_only_on, slow_arrival
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((2, 2)) as fleet:
        fleet.populate(quick="r01-h01", slow="r01-h02")
        with slow_arrival(fleet, "slow"):
            first = fleet.spawn("vm", "move", "quick", "slow", "--to", "r02", *PAUSE)
            wait_for(lambda: is_only_on(fleet, "quick", "r02"), 25)
            if WITH_TRIGGER and "stop" in sys.argv:
                fleet.domain(fleet.active()["quick"], "quick").destroy()
                wait_for(lambda: "quick" not in fleet.running(), 15)
            elif (
                WITH_TRIGGER and fleet.run("vm", "move", "quick", "--to", "r01-h01", *PAUSE)[0] == 0
            ):
                wait_for(lambda: is_only_on(fleet, "quick", "r01"), 15)
            assert first.poll() is None, first.said()
        status = first.wait(120)
        print(first.said())
        away = {
            name: fleet.active().get(name)
            for name in ("quick", "slow")
            if not is_only_on(fleet, name, "r02")
        }
        return (
            status == 0 and bool(away),
            f"`vm move` exited with {status}; not running in r02: {away or 'none'}",
        )


judge(case)

"""r01-h01 is drained, and stays cordoned while 20 other drains pass. `uncordon r01-h01 --return` has no room for `db`,
and exits with 3. The manual says: "Repeat it once you have made room". But the first return has let Gangway drop the drain.
The repeat does not bring `db` home. With the argument `two`, the host was drained twice, and the repeat even exits with 0.
Control: only 5 other drains pass."""

import sys
from domain_site import is_only_on
from domains import xml
from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((2, 2)) as fleet:
        fleet.populate(db="r01-h01")
        fleet.must("drain", "r01-h01", "--to", "r02", *PAUSE)
        for _ in range(21 if WITH_TRIGGER else 5):
            fleet.must("drain", "r01-h02", *PAUSE)
            fleet.must("uncordon", "r01-h02")
        if "two" in sys.argv:  # as the manual advises just before the power is cut
            fleet.must("drain", "r01-h01", "--to", "r02", *PAUSE)
        big = fleet.connection("r01-h01").defineXML(xml("big").replace(">32<", ">1000<"))
        big.create()
        wait_for(lambda: "big" in fleet.running(), 15)
        first = fleet.run("uncordon", "r01-h01", "--return", *PAUSE)[0]
        assert first == 3 and not is_only_on(fleet, "db", "r01-h01"), "the first return found room"
        count = len(fleet.ask("drains", "list"))
        big.destroy()
        wait_for(lambda: "big" not in fleet.running(), 15)
        within(20, lambda: len(fleet.ask("drains", "list")) < count)  # making room takes a while
        status, said = fleet.run("uncordon", "r01-h01", "--return", *PAUSE)
        is_home = within(3, lambda: is_only_on(fleet, "db", "r01-h01"))
        return (
            not is_home,
            f"the repeat exited with {status}, and db runs on {fleet.active()['db']}: {said.strip().splitlines()[-1]}",
        )


judge(case)

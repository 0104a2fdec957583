"""r01 is drained. One of its hosts needs more work, so that is cordoned by name before the rack is
uncordoned. It has thus been cordoned ever since the drain. Yet `uncordon r01-h02 --return` says that no
drain is kept, and exits with 2, since `cordon_began()` goes by the host's own cordon alone. In 0.2.0 the
guest returned. Control: the host is cordoned by name before the drain."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((2, 1)) as fleet:
        fleet.populate(web="r01-h01", db="r01-h02")
        steps = [["drain", "r01", *PAUSE], ["cordon", "r01-h02"]]
        for step in steps if WITH_TRIGGER else reversed(steps):
            fleet.must(*step)
        assert fleet.run("uncordon", "r01", "--return", *PAUSE)[0] == 3
        status, _ = fleet.run("uncordon", "r01-h02", "--return", *PAUSE)
        host = fleet.active()["db"]
        return host != "r01-h02", f"the return exited with {status}, and db is on {host}"


judge(case)

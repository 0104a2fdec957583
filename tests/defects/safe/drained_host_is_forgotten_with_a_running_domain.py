"""A host was drained. Later its daemon is down, and libvirt there starts a domain. A drain would not call
that host safe, and `host confirm-off` sees that it is on. But `host forget` goes by the old drain and
the last list, and the rack is then called safe. Control: the domain started before the daemon died."""

# Slow: it waits for a killed daemon to count as silent.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h02"


def case():
    with site((2, 1)) as fleet:
        fleet.must("drain", HOST, *PAUSE)
        if not WITH_TRIGGER:
            fleet.populate(db=HOST)
        fleet.lab.command("strike", "kill", HOST)
        wait_for(lambda: not fleet.is_live(HOST))
        fleet.wait_until_live(["r01-h01"])
        if WITH_TRIGGER:
            fleet.start(HOST, "db")
        assert fleet.run("host", "confirm-off", HOST)[0] == 1, "Gangway should see that it is on"
        if fleet.run("host", "forget", HOST)[0] != 0:
            return False, "the host is not forgotten"
        if fleet.run("drain", "r01", *PAUSE)[0] != 0:
            return False, "the rack is not called safe"
        assert fleet.active("r01")
        return True, f"r01 was called safe to switch off, and libvirt has {fleet.active('r01')}"


judge(case)

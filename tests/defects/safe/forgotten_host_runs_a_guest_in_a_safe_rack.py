"""A host's daemon is down, and libvirt there starts a domain. `host forget` goes by the host's last
list, and accepts a host that is neither drained nor confirmed off, and whose address answers. Its rack
is then called safe, and a roll runs its command there. Control: the domain started before the daemon died."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h02"


def case():
    with site((2, 1)) as fleet:
        if not WITH_TRIGGER:
            fleet.populate(db=HOST)
        fleet.must("drain", "r01", "--dry-run", *PAUSE)  # every host has given its list
        fleet.lab.command("strike", "kill", HOST)
        wait_for(lambda: not fleet.is_live(HOST))
        fleet.wait_until_live(["r01-h01"])
        if WITH_TRIGGER:
            fleet.start(HOST, "db")
        assert fleet.run("host", "confirm-off", HOST)[0] == 1, "Gangway should see that it is on"
        if fleet.run("host", "forget", HOST)[0] != 0:
            return False, "the host is not forgotten"
        status, _ = fleet.run("drain", "r01", *PAUSE)
        if status != 0:
            return False, "the rack is not called safe"
        fleet.run(
            "roll", "r01", "--reboots=false", "--run", f"virsh -c '{fleet.uris[HOST]}' list", *PAUSE
        )
        return True, f"r01 was called safe to switch off, and libvirt has {fleet.active('r01')}"


judge(case)

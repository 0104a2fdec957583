"""r01 is drained and called safe. In its maintenance, r01-h02 gets a new certificate with `--rack r1`. The
manual says that r1 and r01 count as one rack, and that nothing enters a safe rack until it is uncordoned.
But only the verdict compares spellings, and the cordon does not. So the drain of r02 puts its guest on
that host, and the cut of r01's power kills it. Control: the certificate has `--rack r01`."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for
from https import issue

HOST = "r01-h02"


def case():
    with site((2, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r02-h01")
        fleet.must("drain", "r01", *PAUSE)
        rack = "r1" if WITH_TRIGGER else "r01"
        lab.command("strike", "kill", HOST)
        issue(lab, "host", HOST, "--rack", rack)
        fleet.edit(HOST, lambda config: config.update(rack=rack))
        lab.command("undo", "kill")
        is_back = lambda host: (host["name"], host["rack"], host["live"]) == (HOST, rack, True)
        wait_for(lambda: any(map(is_back, fleet.ask("host", "list"))))
        if fleet.run("drain", "r02", "--dry-run", *PAUSE)[0] == 0:
            fleet.run("drain", "r02", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "no guest enters r01"
        fleet.cut_power(HOST, confirm=False)
        return True, f"r01 got {there}; libvirt now has {fleet.active()}"


judge(case)

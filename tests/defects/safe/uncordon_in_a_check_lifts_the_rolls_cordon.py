"""An administrator drains r01 before its roll, and so uncordons it in `--check`, as the changelog advises.
That lifts the roll's cordon too. A reboot has been scheduled during the check, so the roll stops, and says
"It has cordoned r01". But the rack is neither cordoned nor held. Another drain fills it, and the reboot
kills that guest. Control: the check does not uncordon."""

import shlex

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site

SCHEDULE = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r02-h01")
        fleet.must("drain", "r01", *PAUSE)
        check = f"{lab.layout.host('r01-h01').enter} sh -c '{SCHEDULE}'"
        if WITH_TRIGGER:
            check += "; " + shlex.join(fleet.line("uncordon", "r01"))
        assert (
            fleet.run("roll", "r01", "--reboots=false", "--run", "true", "--check", check, *PAUSE)[
                0
            ]
            != 0
        )
        status, _ = fleet.run("drain", "r02", *PAUSE)
        if not (there := fleet.active("r01")):
            return False, "r01 is held until its reboot"
        lab.command("strike", "power-loss", "r01", "--no-confirm")
        return True, (
            f"before the reboot, a drain exited with {status} and r01 got {there}; "
            f"libvirt now has {fleet.active()}"
        )


judge(case)

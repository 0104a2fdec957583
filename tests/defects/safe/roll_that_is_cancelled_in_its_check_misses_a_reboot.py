"""While a roll's check runs, an update on r01-h01 schedules a reboot, and the roll is cancelled. Its client
waits for the check, and reports its end. A reboot that is scheduled by then holds the rack, and `rolls
cancel` ends no hold. But `Roller::advance()` drops a cancelled roll's outcome unless it is a command's, so
no host is asked. `uncordon --return` brings the guest back, and the reboot kills it.
With `interrupt`, Ctrl-C ends the check. Control: the roll is cancelled just after the check."""

import os
import signal
import subprocess
import sys

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h01"
SCHEDULE = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST)
        checking, go = lab.folder / "checking", lab.folder / "go"
        check = f"touch {checking}; until [ -e {go} ]; do sleep 0.1; done"
        client = fleet.spawn(
            "roll", "r01", "--reboots=false", "--run", "true", "--check", check, *PAUSE
        )
        wait_for(checking.exists)
        subprocess.check_call([lab.layout.host(HOST).enter, "sh", "-c", SCHEDULE])
        if "interrupt" in sys.argv:
            os.killpg(client.pid, signal.SIGINT)
        elif WITH_TRIGGER:
            fleet.must("rolls", "cancel")
        go.touch()
        client.wait(60)
        fleet.must("rolls", "cancel")
        fleet.run("uncordon", "r01", "--return", *PAUSE)
        if not (there := fleet.active(HOST)):
            return False, "the roll holds r01"
        fleet.cut_power(HOST, confirm=False)
        return True, f"r01 was reopened and got {there}; libvirt now has {fleet.active()}"


judge(case)

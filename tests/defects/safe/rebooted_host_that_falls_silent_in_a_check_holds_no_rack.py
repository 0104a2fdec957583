"""A roll with --reboots has rebooted r01. While its check runs, an update on r01-h01 stops `gangwayd` and
schedules a second reboot. A host that does not answer at the end of the check must count as going down.
But `unheard_hosts()` counts only hosts that are in the boot from before the command. So r01 is reopened.
Once the daemon is back, the next rack's guest goes there, and the reboot kills it.
Control: the command has rebooted nothing."""

# Slow: it waits for a host to be missed, and to come back.

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h01"
SCHEDULE = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"


def case():
    with site((1, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db="r02-h01")
        checking, go = lab.folder / "checking", lab.folder / "go"
        check = f"touch {checking}; until [ -e {go} ]; do sleep 0.1; done"
        reboots = ["--reboots" if WITH_TRIGGER else "--reboots=false"]
        client = fleet.spawn("roll", "r01", "--run", "true", "--check", check, *reboots, *PAUSE)
        if WITH_TRIGGER:
            wait_for(lambda: "has not rebooted" in client.said())
            fleet.cut_power(HOST, confirm=False)
            lab.command("undo", "power-loss", HOST)
        wait_for(checking.exists)
        subprocess.check_call([lab.layout.host(HOST).enter, "sh", "-c", SCHEDULE])
        lab.command("strike", "kill", HOST)
        before = len(client.said())
        go.touch()
        wait_for(lambda: client.poll() is not None or "does not answer" in client.said()[before:])
        print(client.said())
        if client.poll() != 0:
            return False, f"the roll waits for {HOST}"
        lab.command("undo", "kill")
        fleet.wait_until_live()
        fleet.must("roll", "r02", "--reboots=false", "--run", "true", *PAUSE)
        assert (there := fleet.active(HOST))
        fleet.cut_power(HOST, confirm=False)
        return True, f"r01 was reopened and got {there}; libvirt now has {fleet.active()}"


judge(case)

"""While a roll's check runs, an update on r01-h01 stops `gangwayd` and schedules a reboot. The manual says
that a host which does not answer at the end of the check counts as going down. But `note_outcome()` looks
only at `reboots_due()`, and the next step forgets that the host was silent. So r01 is reopened. Once the
daemon is back, the next rack's guests go there, and the reboot kills one.
Control: the daemon is not stopped."""

# Slow: it waits for a host to be missed, and to come back.

import subprocess

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

HOST = "r01-h01"
SCHEDULE = "mkdir -p /run/systemd/shutdown; touch /run/systemd/shutdown/scheduled"


def case():
    with site((2, 1)) as fleet:
        lab = fleet.lab
        fleet.populate(db=HOST, web="r01-h02")
        checking, go = lab.folder / "checking", lab.folder / "go"
        check = f"touch {checking}; until [ -e {go} ]; do sleep 0.1; done"
        client = fleet.spawn(
            "roll",
            "r01",
            "--reboots=false",
            "--run",
            "true",
            "--check",
            check,
            "--host-timeout",
            "30s",
            *PAUSE,
        )
        wait_for(checking.exists)
        subprocess.check_call([lab.layout.host(HOST).enter, "sh", "-c", SCHEDULE])
        if WITH_TRIGGER:
            lab.command("strike", "kill", HOST)
        go.touch()
        status = client.wait(120)
        print(client.said())
        if status != 0:
            assert HOST in client.said()
            return False, "the roll has stopped, and holds r01"
        lab.command("undo", "kill")
        fleet.wait_until_live()
        fleet.must("roll", "r02", "--reboots=false", "--run", "true", *PAUSE)
        assert (there := fleet.active(HOST))
        lab.command("strike", "power-loss", HOST, "--no-confirm")
        return True, f"r01 was reopened and got {there}; libvirt now has {fleet.active()}"


judge(case)

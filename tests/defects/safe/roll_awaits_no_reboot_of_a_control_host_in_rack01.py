"""control-1 has `rack = "rack01"`, which the manual lets stand for r01. A roll with --reboots queues
the reboots of r01. Once the host for guests is back, it counts on control-1's vote, although that has
yet to reboot, and lets r02's command run. When both control hosts go down, the store has no majority.
Control: control-1 has `rack = "r01"`."""

# Slow: it watches a held rack for 20 s.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.place_control_hosts("rack01" if WITH_TRIGGER else "r01", "r02", "r03")
        assert "control-1" in fleet.run("drain", "r01", "r02", "--dry-run")[1]
        queue = f"touch {lab.folder}/queued-$GANGWAY_RACK"
        client = fleet.spawn("roll", "r01", "r02", "--reboots", "--run", queue, *PAUSE)
        wait_for((lab.folder / "queued-r01").exists)
        lab.command("strike", "power-loss", "r01-h01", "--no-confirm")
        lab.command("undo", "power-loss", "r01-h01")
        went_on = within(20, (lab.folder / "queued-r02").exists)
        print(client.said())
        if not went_on:
            return False, "the roll waits for control-1's reboot"
        for host in "control-1", "control-2":
            lab.command("strike", "power-loss", host, "--no-confirm")
        assert fleet.run("--timeout", "5s", "cordon", "r03", quiet=True)[0] == 1
        return True, "r02 was called safe before control-1's reboot, and the store has no majority"


judge(case)

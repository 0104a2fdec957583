"""A roll with --reboots has queued the reboots of r01, in which control-1 stands. The rack's last host for
guests does not come back, and is given up with `host forget`, as the manual advises. The roll then
calls r01 done, although control-1's reboot is still due, and counts on its vote. r02's command runs, and
when both control hosts go down, the store has no majority. Control: that host comes back."""

# Slow: it watches a held rack for 20 s.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.place_control_hosts("r01", "r02", "r03")
        queue = f"touch {lab.folder}/queued-$GANGWAY_RACK"
        client = fleet.spawn("roll", "r01", "r02", "--reboots", "--run", queue, *PAUSE)
        wait_for(lambda: "has not rebooted" in client.said())
        lab.command("strike", "power-loss", "r01-h01", "--no-confirm")
        wait_for(lambda: fleet.run("host", "confirm-off", "r01-h01")[0] == 0)
        if WITH_TRIGGER:
            fleet.must("host", "forget", "r01-h01")
        else:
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

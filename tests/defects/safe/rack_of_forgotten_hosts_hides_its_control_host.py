"""control-1 stands in r01, which is drained to be retired, and is called safe. Its host for guests is
switched off and forgotten, as the manual says for one that has left for good. r01 is still cordoned and
empty, so control-1 must not count. But `StoreQuorum::leaving()` looks only at racks that have hosts for
guests. So r02, with control-2, is called safe too, and the store has no majority once both are off.
Control: the host is not forgotten."""

# Slow: it restarts the control hosts, and waits for a host to be missed.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 1, 1)) as fleet:
        lab = fleet.lab
        fleet.place_control_hosts("r01", "r02", "r03")
        fleet.must("drain", "r01", *PAUSE)
        lab.command("strike", "power-loss", "r01-h01", "--no-confirm")
        wait_for(lambda: fleet.run("host", "confirm-off", "r01-h01", "--stays-off")[0] == 0)
        if WITH_TRIGGER:
            fleet.must("host", "forget", "r01-h01")
        status, said = fleet.run("drain", "r02", *PAUSE)
        if status != 0:
            assert "control-1" in said
            return False, "r02 is not safe while r01 is drained"
        for host in "control-1", "control-2":
            lab.command("strike", "power-loss", host, "--no-confirm")
        assert fleet.run("--timeout", "5s", "cordon", "r03", quiet=True)[0] == 1
        return True, "r01 and r02 were both called safe, and the store has no majority"


judge(case)

"""control-1 runs on the machine of r01-h01, which is drained and called safe. Its daemon for guests is
stopped, and it is forgotten, and keeps its cordon. But `StoreQuorum::leaving()` finds a control host only
through a rack or a host's record, so control-1 counts again. The machine of control-2 is called safe too,
and the store has no majority once both are off. Control: the host is not forgotten."""

# Slow: it restarts the control hosts, and waits for a host to be missed.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for

MACHINES = {"control-1": "r01-h01", "control-2": "r02-h01"}


def case():
    with site((2, 2)) as fleet:
        lab = fleet.lab
        for control, host in MACHINES.items():
            boot = str(lab.layout.host(host).boot_id)
            fleet.edit(control, lambda config: config.update(boot_id_file=boot))
        fleet.place_control_hosts("r01", "r02", "outside")
        fleet.must("drain", "r01-h01", *PAUSE)
        lab.command("strike", "kill", "r01-h01")
        wait_for(lambda: not fleet.is_live("r01-h01"))
        if WITH_TRIGGER:
            fleet.must("host", "forget", "r01-h01", "--has-left")
        status, said = fleet.run("drain", "r02-h01", *PAUSE)
        if status != 0:
            assert "control-1" in said
            return False, "r02-h01 is not safe while r01-h01 is drained"
        for host in MACHINES:
            lab.command("strike", "power-loss", host, "--no-confirm")
        assert fleet.run("--timeout", "5s", "cordon", "r01-h02", quiet=True)[0] == 1
        return True, "both machines were called safe, and the store has no majority"


judge(case)

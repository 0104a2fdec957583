"""--shut-down is to act only if no other domains are left. r01-h02 runs one, but its daemon is down and
its list is old. The drain shuts `builder` down all the same, and can then not call the rack safe.
Control: that host has listed its domain before its daemon died."""

# Slow: it watches a guest for 30 s.

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site, wait_for, within


def case():
    with site((2, 1)) as fleet:
        fleet.start_obedient("r01-h01", "builder", cache="unsafe")
        fleet.must("vm", "label", "builder", "--group", "spare")
        fleet.must("group", "set", "spare", "--shut-down")
        if not WITH_TRIGGER:
            fleet.populate(db="r01-h02")
        fleet.lab.command("strike", "kill", "r01-h02")
        wait_for(lambda: not fleet.is_live("r01-h02"))
        fleet.wait_until_live(["r01-h01"])
        if WITH_TRIGGER:
            fleet.start("r01-h02", "db")
        client = fleet.spawn("drain", "r01", *PAUSE)
        if not within(30, lambda: "builder" not in fleet.active()):
            print(client.said()[-400:])
            return False, "builder still runs"
        status = client.wait(130)
        print(client.said()[-900:], f"[exit {status}]")
        return (
            True,
            f"builder was shut down while libvirt had {fleet.active('r01')}; the drain exited with {status}",
        )


judge(case)

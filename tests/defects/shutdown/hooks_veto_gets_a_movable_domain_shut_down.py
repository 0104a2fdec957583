"""A domain can move, and the dry run says where to. The site's before_move hook says "not now". Since its
group has --shut-down, the drain answers that veto by pressing its power button, about a second later.
Control: the hook agrees."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        hook = f"echo a backup is running; exit {int(WITH_TRIGGER)}"
        fleet.configure(["r01-h01"], "hooks", before_move=["/bin/sh", "-c", hook])
        fleet.start_obedient("r01-h01", "builder")
        fleet.must("vm", "label", "builder", "--group", "spare")
        fleet.must("group", "set", "spare", "--shut-down")
        assert not fleet.ask("drain", "r01", "--dry-run", *PAUSE)["shut_down"]
        fleet.run("drain", "r01", *PAUSE)
        return "builder" not in fleet.active(), f"libvirt has {fleet.copies('builder')}"


judge(case)

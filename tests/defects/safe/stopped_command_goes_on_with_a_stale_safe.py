"""A roll's command is stopped before it has done anything. A domain is started on its rack with virsh,
and Gangway lists it. The command is continued, and does its work on a rack that is no longer safe.
Control: the domain is started on another rack."""

# Open: nothing checks a rack again once its command has been started.

# Breaks: E2

from fleet_lab import WITH_TRIGGER, judge, site, wait_for


def case():
    with site((1, 1)) as fleet:
        stopped, go, worked = (fleet.lab.folder / name for name in ("stopped", "go", "worked"))
        pause = f"kill -STOP $$; touch {stopped}; until [ -e {go} ]; do sleep 0.1; done"
        client = fleet.spawn(
            "roll", "r01", "--reboots=false", "--run", f"({pause}; kill -CONT $$); touch {worked}"
        )
        wait_for(stopped.exists)
        fleet.populate(late="r01-h01" if WITH_TRIGGER else "r02-h01")
        go.touch()
        client.wait(120)
        there = fleet.active("r01")
        return worked.exists() and bool(there), f"worked: {worked.exists()}; r01 had {there}"


judge(case)

"""`roll --dry-run` does not name an unmovable domain of a later rack if its group has --shut-down.
The roll then shuts it down. Control: the group has no --shut-down."""

from fleet_lab import PAUSE, WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(web="r01-h01")
        fleet.start_obedient("r02-h01", "builder", cache="unsafe")
        fleet.must("vm", "label", "builder", "--group", "spare")
        if WITH_TRIGGER:
            fleet.must("group", "set", "spare", "--shut-down")
        roll = ["roll", "r01", "r02", "--reboots=false", "--run", "true", *PAUSE]
        status, text = fleet.run(*roll, "--dry-run")
        in_json = "builder" in str(fleet.ask(*roll, "--dry-run"))
        if "builder" in text and in_json:
            return False, "the dry run names builder"
        fleet.run(*roll)
        state = fleet.copy("r02-h01", "builder").state
        return (
            True,
            f"the dry run exited with {status} and never named builder; after the roll it is {state}",
        )


judge(case)

"""Flags may have values, as in `--return=$BACK`. With --return=false, `uncordon --dry-run` is accepted,
and really uncordons. Control: --return=true."""

from fleet_lab import WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.must("drain", "r01")
        fleet.run("uncordon", "r01", f"--return={str(not WITH_TRIGGER).lower()}", "--dry-run")
        cordoned = fleet.ask("rack", "list")[0]["cordoned"]
        return (
            not cordoned,
            f"after the dry run, r01 is {'still' if cordoned else 'no longer'} cordoned",
        )


judge(case)

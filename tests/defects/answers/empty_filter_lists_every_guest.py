"""A script acts on what `vm list --group "$GROUP"` or `--tenant "$TENANT"` prints, and the variable is
not set. Other empty arguments are refused, but these two options are exempt in every command, for the
sake of `vm label`. `vm list` drops the empty filter, and lists all groups' and tenants' guests with
status 0. Control: the filters have a name that no guest has."""

from fleet_lab import WITH_TRIGGER, judge, site


def case():
    with site((1, 1)) as fleet:
        fleet.populate(payroll="r01-h01")
        fleet.must("vm", "label", "payroll", "--tenant", "acme", "--group", "db")
        value = "" if WITH_TRIGGER else "test"
        wrong = [
            option
            for option in ("--group", "--tenant")
            if "payroll" in fleet.run("vm", "list", option, value)[1]
        ]
        return bool(wrong), f"acme's guest in the group db matches {value!r} for {wrong}"


judge(case)

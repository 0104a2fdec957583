"""A script for 0.2.0 drains the first rack itself, as it must for `--to` or `--move-definitions`, and
then rolls both racks with the same certificate. There, a roll "uncordons the rack". Now r01 stays
cordoned for that same administrator, so r02's guest has no place, and the roll stops with both racks
cordoned. The changelog has a step only for those who use different certificates.
Control: the script leaves the first drain to the roll."""

import re

from common import TREE, ask, attempt, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge

PAUSE = ["--max-pause", "60s"]


def changelog_has_a_step():
    steps = (TREE / "CHANGELOG.md").read_text().split("### Steps of the upgrade")[1]
    lines = steps.split("###")[0].splitlines()
    return any(re.search(r"\broll", line) and "cordon" in line for line in lines)


def case():
    with lab_up(scenario(vms(count=1, memory="1MiB"), hosts=(2, 2))) as lab:
        if WITH_TRIGGER:
            lab.gangway("drain", "r01", "--to", "r02", *PAUSE)
        status, said = attempt(
            lab, "roll", "r01", "r02", "--reboots=false", "--run", "true", *PAUSE
        )
        print(said)
        cordoned = [rack["name"] for rack in ask(lab, "rack", "list") if rack["cordoned"]]
        has_changed = status != 0 or bool(cordoned)
        return (
            has_changed and not changelog_has_a_step(),
            f"the roll exited with {status}, and left {cordoned} cordoned",
        )


judge(case)

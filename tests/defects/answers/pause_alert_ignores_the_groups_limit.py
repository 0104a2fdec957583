"""A group's --max-pause replaces the drain's. The alert GangwayPauseTooLong compares every pause
with the drain's limit all the same. So it fires for pauses that were allowed, and would miss an
overrun of a group's shorter limit.
"""

# Open: expected to fail until this defect is fixed.

from common import TREE, lab_up
from harness import scenario, vms
from https import Api
from steps import judge


def case():
    with lab_up(scenario(vms(count=1, memory="4MiB"), hosts=(1, 2))) as lab:
        lab.gangway("vm", "delete", "web-0001")
        lab.layout.definitions.write_text(
            lab.layout.definitions.read_text().replace("[[vm]]", '[[vm]]\ngroup = "giants"')
        )
        lab.gangway("vm", "create", lab.layout.definitions)
        lab.gangway("group", "set", "giants", "--max-pause", "60s")
        lab.gangway("drain", "r01", "--max-pause", "1ms")
        lines = [
            line
            for line in Api(lab).send("GET /metrics").body.decode().splitlines()
            if line.startswith("gangway_drain_pause")
        ]
        print(*lines, sep="\n")
        value = {line.split("{")[0]: float(line.split()[-1]) for line in lines}
        rule = "gangway_drain_pause_max_seconds > gangway_drain_pause_limit_seconds"
        fires = (
            rule in (TREE / "packaging/alerts.yml").read_text()
            and value[rule.split()[0]] > value[rule.split()[2]]
        )
        return (
            fires,
            f"the only pause was within its limit of 60 s, and the alert {'fires' if fires else 'does not fire'}",
        )


judge(case)

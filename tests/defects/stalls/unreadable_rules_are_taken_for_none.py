"""store.md: with an unreadable record, "nothing that depends on it is changed". But a group's
record that is damaged counts as no rules. Two guests of a --separate-hosts group are put on one
host. With `control` the record is sound.
"""

# Open: expected to fail until this defect is fixed.

import sys

from common import lab_up
from harness import scenario, vms
from steps import damage_record, judge, last_line


def case():
    with lab_up(scenario(vms(count=3, memory="1MiB"), hosts=(3, 2)), "--loopback") as lab:
        lab.gangway("vm", "delete", *lab.vms())
        lab.layout.definitions.write_text(
            lab.layout.definitions.read_text().replace("[[vm]]", '[[vm]]\ngroup = "db"')
        )
        lab.gangway("group", "set", "db", "--separate-hosts")
        lab.gangway("vm", "create", lab.layout.definitions)
        if "control" not in sys.argv:
            damage_record(lab, "/gangway/groups/db")
        print("drain:", last_line(lab, "drain", "r01", "--max-pause", "60s"))
        hosts = [vm["host"] for vm in lab.vms().values()]
        return len(set(hosts)) < 3, f"the three guests of a --separate-hosts group are on {hosts}"


judge(case)

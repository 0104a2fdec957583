"""The coordinator is cut off from the other control hosts and from the racks, but the client still
reaches it. Another takes over, and guests are moved into r02. guarantees.md: "Only `gangway
status` answers without the store, and it then says so". But `host list` and `rack list` give
the old state, with status 0 and no warning: r02 is cordoned and empty.
"""

# Open: expected to fail until this defect is fixed.

import json
import time
import tomllib

from common import attempt, lab_up
from gangway_lab import tables
from harness import scenario, vms
from steps import coordinator, cut_off_but_for_its_api, judge


def case():
    with lab_up(scenario(vms(count=2, memory="1MiB"), hosts=(2, 2))) as lab:
        old = coordinator(lab)
        lab.gangway("drain", "r02")
        config = tomllib.loads(lab.layout.client_config.read_text())
        config["api"].insert(
            0, config["api"].pop(int(old[-1]) - 1)
        )  # it is the first in the client's list
        lab.layout.client_config.write_text(tables.dumps(config))
        cut_off_but_for_its_api(lab, old)
        time.sleep(10)
        lab.gangway("uncordon", "r02")
        lab.gangway("drain", "r01", "--max-pause", "60s")
        print(lab.gangway("vm", "list").stdout)
        wrong = []
        for what in ("rack", "host"):
            status, text = attempt(lab, what, "list")
            print(f"{what} list, status {status}:\n{text}")
            status, text = attempt(lab, what, "list", "--json")
            rows = json.loads(text) if status == 0 and text.startswith("[") else []
            if rows and sum(row["guests"] for row in rows if row["name"].startswith("r02")) != 2:
                wrong.append(what + " list")
        return (
            bool(wrong),
            f"r02 runs 2 guests; these said that it has none, with status 0 and no warning: {wrong}",
        )


judge(case)

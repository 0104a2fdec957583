"""`group set db --max-moving 1` succeeds during a drain. The orders that the rack's leader has
already been given are not looked at again, so several more guests of the group begin to move
together, seconds later. With `control` the rule is set before the drain.
"""

# Open: expected to fail until this defect is fixed.

import json
import sys
import time
import tomllib

from common import ask, lab_up
from gangway_lab import tables
from harness import scenario, vms
from steps import judge


def case():
    with lab_up(
        scenario(vms(count=1, rack="r02", memory="16KiB"), hosts=(2, 2), cap="40Mbps")
    ) as lab:
        (model,) = tomllib.loads(lab.layout.definitions.read_text())["vm"]
        spec = json.loads(lab.layout.guest_spec(model["name"]).read_text())
        guests = []
        for n in range(8):
            name = f"db-{n}"
            files = {
                key: str(lab.layout.guests / f"{name}.{key}")
                for key in ("log", "side_log", "counter")
            }
            lab.layout.guest_spec(name).write_text(
                json.dumps(
                    spec
                    | files
                    | {
                        "name": name,
                        "number": n + 2,
                        "vms": spec["vms"]
                        | {"memory": 8 << 20, "zero": 0, "pools": {}, "compress": 1.0, "dirty": 0},
                    }
                )
            )
            guests.append(
                {
                    "name": name,
                    "host": f"r01-h0{n % 2 + 1}",
                    "memory": "8MiB",
                    "group": "db",
                    "emulated": {"arguments": ["--spec", str(lab.layout.guest_spec(name))]},
                }
            )
        (lab.folder / "db.toml").write_text(tables.dumps({"vm": guests}))
        lab.gangway("vm", "create", lab.folder / "db.toml")
        steps = [
            ("drain", "r01", "--max-pause", "60s", "--detach"),
            ("group", "set", "db", "--max-moving", "1"),
        ]
        for step in reversed(steps) if "control" in sys.argv else steps:
            lab.gangway(*step)
            time.sleep(1)
        lab.gangway("drains", "watch")
        (set_at,) = [event["unix_ms"] for event in ask(lab, "events") if event["kind"] == "group"]
        moves = [
            (m["opened_unix_ms"] - set_at, m["decided_unix_ms"] - set_at, m["guest"])
            for m in ask(lab, "drains", "report")["moves"]
        ]
        late = 0
        for opened, decided, guest in sorted(moves):
            beside = sum(other[0] <= opened < other[1] for other in moves if other[2] != guest)
            late += opened > 1000 and beside > 0
            print(
                f"  {guest} moved from {opened} to {decided} ms after the rule was set; {beside} others were moving as it began"
            )
        return (
            late > 0,
            f"{late} moves began over a second after --max-moving 1 was set, beside other moves of the group",
        )


judge(case)

"""A host's daemon is restarted with `libvirt_uri` commented out. Its domain is later stopped, and
another is started. Gangway goes on listing the first, and never sees the second. With `control`
the key stays.
"""

# Open: expected to fail until this defect is fixed.

import time

from common import attempt
from ops import A, WITH_TRIGGER, fleet_up, judge, last_line, reconfigure


def case():
    with fleet_up(hosts=(2, 2)) as (lab, fleet):
        A2 = "r01-h02"
        stopped = fleet.start(A2, "stopped")
        fleet.wait_until_listed({"stopped": A2})
        reconfigure(
            lab, [A, A2], lambda config: WITH_TRIGGER and config["guests"].pop("libvirt_uri")
        )
        stopped.destroy()
        fleet.start(A, "db")
        time.sleep(12)
        listed = fleet.running()
        print(
            "vm list:",
            listed,
            "; libvirt:",
            {name: fleet.copies(name) for name in ("stopped", "db")},
        )
        status, line = last_line(lab, "drain", A, "--max-pause", "60s", timeout=90)
        print(f"drain {A}:", status, line)
        is_there = A in fleet.copies("db")
        print(
            "doctor:",
            [
                line.strip()
                for line in attempt(lab, "doctor")[1].splitlines()
                if "libvirt_uri" in line
            ][:1],
        )
        wrong = [
            text
            for text, so in (
                ("safe, with a domain running there", status == 0 and is_there),
                ("a stopped domain is listed as running", "stopped" in listed),
            )
            if so
        ]
        return bool(wrong), "; ".join(wrong) or "no wrong answer"


judge(case)

"""The certificate of a destination rack's leader expires. Its old connections stay open, so it is
live and keeps the lead, but nobody can dial it. No guest can enter the rack, although two other
hosts have room. With `control` that host's daemon is killed at the expiry, and the drain
succeeds.
"""

import os
import time

from common import ask, lab_up
from harness import execute, scenario, vms, wait_for
from ops import WITH_TRIGGER, clocks_set, judge, last_line


def case():
    with lab_up(scenario(vms(count=2, memory="2MiB"), hosts=(1, 3))) as lab, clocks_set(
        lab, []
    ) as set_clock:
        leaders = lambda: {rack["name"]: rack["leader"] for rack in ask(lab, "status")["racks"]}
        leader = wait_for(lambda: leaders()["r02"])
        set_clock("authority", -24 + 8 / 3600)  # so that a certificate for a day has 8 s left
        clock = {
            "LD_PRELOAD": str(lab.folder / "clock.so"),
            "CLOCK_FILE": str(lab.folder / "authority.clock"),
        }
        execute(
            "gangway",
            "certs",
            "issue",
            lab.layout.certificates,
            "--role",
            "host",
            "--rack",
            "r02",
            "--days",
            "1",
            leader,
            env=os.environ | clock,
        )
        time.sleep(12)
        if not WITH_TRIGGER:
            lab.command("strike", "kill", leader)
        status, line = last_line(lab, "drain", "r01", "--max-pause", "60s", timeout=140)
        print(f"{leader} has expired. drain:", status, line)
        print(lab.gangway("status").stdout)
        return (
            status != 0,
            "the rack took the guests" if status == 0 else "no guest could enter the rack",
        )


judge(case)

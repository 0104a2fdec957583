"""A command with `--deadline` joins an open drain. It is planned as if its own guests had that drain's cap to
themselves, with its own `--dedup`, and as if that drain were running. So it is accepted, and misses its
deadline. Arguments: `host` (the default) names one host of the open drain, `dedup` joins a drain
with `--dedup off`, `paused` joins a paused one. With `control` the whole rack is named.
"""

# Breaks: E10

import sys
import time

from common import attempt, json_in, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge
from steps import STILL

DEADLINE = 20


def case():
    shape = STILL | {"pools": {"os": 1.0}} if "dedup" in sys.argv else STILL
    with lab_up(
        scenario(vms(count=24, memory="2MiB", **shape), hosts=(6, 2))
        | {"pools": {"os": {"size": "2MiB"}}}
    ) as lab:
        options = ["--dedup", "off"] if "dedup" in sys.argv else []
        cap = "80Mbps" if "paused" in sys.argv else "8Mbps"
        lab.gangway("drain", "r01", "--cap", cap, "--max-pause", "60s", "--detach", *options)
        if "paused" in sys.argv:
            lab.gangway("drains", "pause")
        whole = not WITH_TRIGGER or "dedup" in sys.argv or "paused" in sys.argv
        command = [
            "drain",
            "r01" if whole else "r01-h06",
            "--deadline",
            f"{DEADLINE}s",
            "--max-pause",
            "60s",
        ]
        status, text = attempt(lab, *command, "--dry-run", "--json")
        if status != 0:
            return False, f"the dry run exits with {status}"
        began = time.monotonic()
        status, _ = attempt(lab, *command, timeout=75)
        took = time.monotonic() - began
        return status in (0, None) and took > 1.5 * DEADLINE, (
            f"the dry run promises {json_in(text)['seconds']:.0f} s for a deadline of {DEADLINE} s; "
            f"the command ends with {status} after {took:.0f} s"
        )


judge(case)

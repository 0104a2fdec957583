"""A drain with a low cap is paused, so it sends nothing. A host of its rack loses power. The
restore is held to that drain's cap.

With `--control` there is no open drain, but the same cordon.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time
import traceback

from common import lab_up
from harness import scenario

NAME = "web-0001"


def main():
    family = {"name": "web", "rack": "r01", "count": 1, "memory": "32MiB", "compress": 1.0}
    with lab_up(scenario(family, hosts=(2, 3), cap="200Mbps")) as lab:
        lab.gangway("drain", "r01", "--max-pause", "5s")
        lab.gangway("uncordon", "r01")
        if "--control" in sys.argv:
            lab.gangway("cordon", "r02")
        else:
            lab.gangway("drain", "r02", "--cap", "2Mbps", "--max-pause", "5s", "--detach")
            lab.gangway("drains", "pause")
        lines, began = len(lab.log(NAME)), time.monotonic()
        lab.command("strike", "power-loss", lab.vms()[NAME]["host"])
        while len(lab.log(NAME)) == lines and time.monotonic() < began + 60:
            time.sleep(0.2)
        down, guest = len(lab.log(NAME)) == lines, lab.vms()[NAME]
        print(
            f"after {time.monotonic() - began:.0f} s it is {guest['state']} on {guest['host']}; last_error {guest['last_error']!r}; the default cap would need 1.4 s"
        )
    print(
        "DEFECT: a guest of 32 MiB is still down after a minute, for a drain that is paused"
        if down
        else "OK: it was restored"
    )
    return int(down)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)

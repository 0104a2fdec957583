"""`image prune --all` and `--older-than` are meant for guests "known to be running" (api.proto). A
guest's cordoned host reboots, and the guest waits 10 s for a better one. Its record still says
RUNNING, so a prune deletes its image. It is then rebooted, not restored. With `control` the
prune comes while the host is off, and spares the image.
"""

import sys
import time

from common import ask, lab_up
from harness import scenario, vms, wait_for
from steps import all_live, judge, last_line


def case():
    with lab_up(scenario(vms(count=1, memory="4MiB"), hosts=(1, 2))) as lab:
        lab.gangway("drain", "r01", "--max-pause", "60s")
        lab.gangway("cordon", "r02")
        (guest,) = lab.vms().values()
        prune = lambda: print("prune:", last_line(lab, "image", "prune", "--older-than", "1s"))
        events = lambda *kinds: [e for e in ask(lab, "events") if e["kind"] in kinds]
        lab.command("strike", "power-loss", guest["host"], "--no-confirm")
        time.sleep(8)
        if "control" in sys.argv:
            prune()
        lab.command("undo")
        wait_for(lambda: events("down", "restored"), 120)
        all_live(lab, 3)
        if "control" not in sys.argv and not events("restored"):
            prune()
        kind = wait_for(lambda: events("restored", "rebooted"), 120)[0]["kind"]
        print(lab.gangway("events", "--limit", "3").stdout)
        return (
            kind == "rebooted",
            f"the guest had a committed image when its host lost power, and was {kind}",
        )


judge(case)

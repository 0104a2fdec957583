"""No fault. A command with `--deadline` joins an open drain whose guests just fit into their destinations. The room that
the open moves have reserved is counted twice, so the plan refuses those guests and leaves their time out. The dry run
must not name a guest as refused, and a deadline that cannot be met must be refused. With `control` there is room twice over.
"""

# Breaks: E10

import json
import time

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge
from steps import STILL


def case():
    room = "12MiB" if WITH_TRIGGER else "24MiB"
    guests = vms(count=12, memory="2MiB", **STILL)
    with lab_up(scenario(guests, hosts=(3, 2), host_memory=room)) as lab:
        lab.gangway("drain", "r01", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
        wait_for(lambda: sum(bool(vm["destination"]) for vm in lab.vms().values()) >= 4)
        command = ["drain", "r01", "--deadline", "5s"]
        text = attempt(lab, *command, "--dry-run", "--json")[1]
        plan = json.JSONDecoder().raw_decode(text)[0]
        refused = sum(bool(move["refused"]) for move in plan["moves"])
        began = time.monotonic()
        status, _ = attempt(lab, *command, timeout=100)
        return refused > 0 or status == 0, (
            f"the dry run refuses {refused} of 12 guests, and promises {plan['seconds']:.0f} s; "
            f"with a deadline of 5 s the command ends with {status} after {time.monotonic() - began:.0f} s"
        )


judge(case)

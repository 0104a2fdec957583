"""An emulated guest's host has rebooted, and the guest's start keeps failing, so it is `stopped`. The doctor says
that a drain would work, and the dry run gives the guest a destination. The drain waits for it for
2 minutes, and leaves it behind. With `control` its spec is still there, and it has been started.
"""

# Breaks: E10, H9

import sys

from common import ask, attempt, lab_up
from harness import scenario, vms, wait_for
from ops import judge
from small import A, drain


GUEST = "web-0001"


def case(lab):
    lab.gangway("cordon", "r02")  # so that it waits for its own host
    lab.command("strike", "power-loss", A)
    if "control" not in sys.argv:
        lab.layout.guest_spec(GUEST).unlink()
    lab.command("undo")
    if "control" in sys.argv:
        wait_for(lambda: (vm := lab.vms()[GUEST])["epoch"] > 1 and vm["state"] == "running")
    else:
        wait_for(lambda: any(event["kind"] == "not_started" for event in ask(lab, "events")))
    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
    lab.gangway("uncordon", "r02")

    doctor = attempt(lab, "doctor", "r01", "--max-pause", "60s")
    dry_run = attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")
    print("vm list:", {key: lab.vms()[GUEST][key] for key in ("state", "last_error")})
    print("doctor:", doctor[0], doctor[1].strip().splitlines()[-1])
    print("dry run:", dry_run[0], dry_run[1].splitlines()[1])
    if doctor[0] != 0 and dry_run[0] != 0:
        return False, "both foresee that the guest would be left behind"
    status, said = drain(lab, "r01")
    return status != 0, f"they foresee nothing, and the drain exits with {status}: {said}"


with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
    judge(lambda: case(lab))

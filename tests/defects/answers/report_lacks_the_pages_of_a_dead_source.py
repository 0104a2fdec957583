"""A source's daemon dies when all of a guest's pages have crossed. The drain's totals lack them, and
the report can only say that they may be too low. With `control`, the daemon lives."""

# Open: only the memory of the source's daemon has what a move has sent.
# Breaks: E11
# Slow: it waits for a daemon's restart.

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge
from small import A, held_at
from steps import STILL


def case():
    with lab_up(scenario(vms(count=1, memory="8MiB", **STILL), hosts=(1, 2))) as lab:
        planned = int(ask(lab, "drain", A, "--dry-run", "--max-pause", "60s")["core_bytes"])
        with held_at(lab, "web-0001", "paused") as arrive:
            lab.gangway("drain", A, "--max-pause", "60s", "--detach")
            arrive()
            if WITH_TRIGGER:
                lab.command("strike", "kill", A)
        lab.command("undo")
        wait_for(lambda: ask(lab, "drains", "list")[0]["state"] == "FINISHED", 180)
        sent = int(ask(lab, "drains", "report")["drain"].get("pages", {}).get("wire_bytes", 0))
        return sent < planned / 2, f"about {planned} bytes had to cross, and the report has {sent}"


judge(case)

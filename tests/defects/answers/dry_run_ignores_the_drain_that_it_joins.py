"""While a drain is open, the dry run of a command that would join it plans with the command's own
cap, which joining does not apply. With `control` that drain has the same cap.
"""

# Breaks: E10


from common import ask, attempt, json_in, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, judge
from steps import STILL

COMMAND = ["drain", "r01", "--cap", "80Mbps", "--deadline", "30s", "--max-pause", "60s"]


def case():
    with lab_up(scenario(vms(count=4, **STILL), hosts=(1, 2))) as lab:
        lab.gangway("drain", "r01", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
        if not WITH_TRIGGER:
            lab.gangway("drains", "set-cap", "80Mbps")
        status, text = attempt(lab, *COMMAND, "--dry-run", "--json")
        if status != 0:
            return False, f"the dry run exits with {status}"
        plan = json_in(text)
        cap = ask(lab, *COMMAND, "--detach")["cap_bits_per_second"]
        seconds = 8 * plan["core_bytes"] / cap
        return seconds > 30, (
            f"the dry run promises {plan['seconds']:.0f} s; the same command then exits with 0 at a "
            f"cap of {cap / 1e6:g} Mbps, which needs {seconds:.0f} s"
        )


judge(case)

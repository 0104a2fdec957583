"""A source's daemon dies in a move's pause, and stays away until the drain has ended. When it is back it
resumes the guest, and tells of the pause. The finished drain's report must not change, and its totals must
agree with its list. With `control`, the daemon is back before the drain ends."""

# Open: a finished drain's totals are frozen, and its list of moves is not.
# Breaks: E11

import sys
import time

from common import ask, attempt, json_in, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, all_live, judge, within
from small import A, held_at

GUEST, LIMIT = "web-0001", 5  # seconds


def figures(lab):
    report = json_in(attempt(lab, "drains", "report", "--json")[1])
    pause = lambda m: int(m.get("known_pause_us", m.get("stats", {}).get("pause_us", 0))) // 1000
    return {
        "listed_ms": [pause(m) for m in report["moves"]],
        "max_ms": int(report["drain"].get("pause", {}).get("max_ms", 0)),
        "over_limit": report["drain"]["moves"]["pauses_over_limit"],
    }


def play(lab):
    finished = lambda: ask(lab, "drains", "list")[0]["state"] == "FINISHED"
    with held_at(lab, GUEST, "paused") as arrive:
        lab.gangway("drain", A, "--max-pause", f"{LIMIT}s", "--detach")
        arrive()
        lab.command("strike", "pause" if "stopped" in sys.argv else "kill", A)
    time.sleep(LIMIT + 2)  # the length of the outage
    if not WITH_TRIGGER:
        lab.command("undo")
    elif "patient" not in sys.argv:  # otherwise the drain gives up by itself
        print(attempt(lab, "drains", "cancel", ask(lab, "drains", "list")[0]["id"]))
    wait_for(finished, 240)
    before = figures(lab)
    lab.command("undo")
    all_live(lab)
    within(15, lambda: figures(lab) != before)
    after = figures(lab)
    print(attempt(lab, "drains", "report")[1])
    is_wrong = after != before or abs(max(after["listed_ms"]) - after["max_ms"]) > 1
    return is_wrong, f"when FINISHED: {before}; later: {after}"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        return play(lab)


judge(case)

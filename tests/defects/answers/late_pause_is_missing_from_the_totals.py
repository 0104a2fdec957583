"""A source's daemon dies in a move's pause, and stays away until the drain has ended and another has
begun. When it is back it resumes the guest, and tells of the pause. The finished drain's totals must
agree with its list, and the metric of the alert must count that pause. Its counts of moves and
bytes must stay as they were.
With `control`, the daemon is back before the drain ends."""

# Breaks: E11

import sys
import time

from common import ask, attempt, json_in, lab_up
from harness import scenario, vms, wait_for
from https import Api
from ops import WITH_TRIGGER, judge
from small import B2, A, held_at

GUEST, LIMIT = "web-0001", 5  # seconds


def figures(lab, drain):
    report = json_in(attempt(lab, "drains", "report", drain, "--json")[1])
    return {
        "listed_ms": max(int(m.get("known_pause_us", 0)) for m in report["moves"]) / 1000,
        "max_ms": report["drain"]["pause"]["max_ms"],
        "over_limit": report["drain"]["moves"]["pauses_over_limit"],
    }


def counts(lab, drain):
    """Those that a pause does not enter."""
    totals = json_in(attempt(lab, "drains", "report", drain, "--json")[1])["drain"]
    of_pauses = ("pauses_over_limit", "pauses_cancelled", "broken_promises")
    moves = {key: count for key, count in totals["moves"].items() if key not in of_pauses}
    return moves, totals["pages"], totals["savings"]


def scrape(lab):
    text = Api(lab).send("GET /metrics").body.decode()
    return "\ngangway_coordinator 1" in text and text


def play(lab):
    finished = lambda: ask(lab, "drains", "list")[0]["state"] == "FINISHED"
    with held_at(lab, GUEST, "paused") as arrive:
        drain = ask(lab, "drain", A, "--max-pause", f"{LIMIT}s", "--detach")["id"]
        arrive()
        lab.command("strike", "pause" if "stopped" in sys.argv else "kill", A)
    time.sleep(LIMIT + 2)  # the length of the outage
    if not WITH_TRIGGER:
        lab.command("undo")
    elif "patient" not in sys.argv:  # otherwise the drain gives up by itself
        print(attempt(lab, "drains", "cancel", drain))
    wait_for(finished, 240)
    before, counted = figures(lab, drain), counts(lab, drain)
    if WITH_TRIGGER:
        lab.gangway("drain", B2, "--detach")
    lab.command("undo")
    wait_for(lambda: figures(lab, drain)["listed_ms"] > 1000 * LIMIT, 120)
    after = figures(lab, drain)
    if (recounted := counts(lab, drain)) != counted:
        return True, f"when FINISHED: {counted}; later: {recounted}"
    metric = f'gangway_drain_pauses_over_limit_total{{drain="{drain}"}} {after["over_limit"]}\n'
    alerts = after["over_limit"] > 0 and metric in wait_for(lambda: scrape(lab))
    is_wrong = not alerts or abs(after["listed_ms"] - after["max_ms"]) > 1
    return is_wrong, f"when FINISHED: {before}; later: {after}; the alert fires: {alerts}"


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        return play(lab)


judge(case)

"""A source's daemon dies in a move's pause, and its guest stands still until the daemon is back.
The report must list that pause, and count it as over the limit, so that the alert fires.
With `control`, the daemon is only stopped for that time."""

# Breaks: E11

import time

from common import ask, lab_up
from harness import scenario, vms, wait_for
from ops import WITH_TRIGGER, judge
from small import A, held_at

GUEST, LIMIT = "web-0001", 5  # seconds


def play(lab):
    with held_at(lab, GUEST, "paused") as arrive:
        lab.gangway("drain", A, "--max-pause", f"{LIMIT}s", "--detach")
        arrive()
        lab.command("strike", "kill" if WITH_TRIGGER else "pause", A)
    time.sleep(LIMIT + 2)  # the length of the outage
    lab.command("undo")
    wait_for(lambda: ask(lab, "drains", "list")[0]["state"] == "FINISHED", 180)
    log = lab.log(GUEST)
    longest = max(
        (after["monotonic_ns"] - line["monotonic_ns"]) / 1e9
        for line, after in zip(log, log[1:])
        if line["event"] == "pause"
    )
    assert longest > LIMIT
    report = ask(lab, "drains", "report")
    listed = [(m["outcome"], m.get("known_pause_us", 0)) for m in report["moves"]]
    over = report["drain"]["moves"]["pauses_over_limit"]
    return not over, (
        f"the guest stood still for {longest:.1f} s; the report has {listed}, "
        f"max_ms {report['drain']['pause']['max_ms']:.0f}, pauses_over_limit {over}"
    )


def case():
    with lab_up(scenario(vms(count=1), hosts=(1, 2))) as lab:
        return play(lab)


judge(case)

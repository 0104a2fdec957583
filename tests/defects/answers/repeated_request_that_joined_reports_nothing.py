"""A command joins an open drain, and its reply is lost until that has ended. Its report must still have the moves."""

# Breaks: E11

import json

from common import ask, lab_up
from gangway_lab.breakpoints import Breakpoints
from harness import scenario, wait_for
from lost_reply import with_lost_reply
from ops import judge


def case():
    with lab_up(scenario()) as lab:
        guest, breakpoints = next(iter(lab.vms())), Breakpoints(lab.layout)
        breakpoints.set(guest, "paused", None)
        first = lab.start_drain("r01")
        wait_for(lambda: breakpoints.caught_on(guest, "paused"))

        def has_ended():
            wait_for(lambda: any(event["kind"] == "cordon" for event in ask(lab, "events")))
            breakpoints.release(guest, "paused", None)
            return first.wait(120) == 0

        report = lab.folder / "report.json"
        with_lost_reply(lab, has_ended, "drain", "r01", "--max-pause", "60s", "--report", report)
        moves = len(json.loads(report.read_text())["moves"])
        return moves < 6, f"of 6 moves the report has {moves}"


judge(case)

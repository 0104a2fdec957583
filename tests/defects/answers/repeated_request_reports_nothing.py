"""The reply to a command's first request is lost, and the command repeats it. `drain --report` must still
tell of the moves that it made, and `image prune` of the images that it pruned. With `control` none is lost.
"""

# Breaks: E11 D4

import json

from common import ask, lab_up
from harness import scenario
from lost_reply import with_lost_reply
from ops import judge


def case():
    with lab_up(scenario()) as lab:
        report = lab.folder / "report.json"
        has_ended = lambda: any(d["state"] == "FINISHED" for d in ask(lab, "drains", "list"))
        with_lost_reply(lab, has_ended, "drain", "r01", "--max-pause", "60s", "--report", report)
        moves = len(json.loads(report.read_text())["moves"])
        images = lambda: ask(lab, "status")["images"]["images"]
        assert images() == 6
        pruned = with_lost_reply(lab, lambda: images() == 0, "image", "prune", "--all")["images"]
        return (
            moves < 6 or pruned != 6,
            f"of 6 moves the report has {moves}; of 6 images {pruned} are said to be pruned",
        )


judge(case)

"""Holds a record to the promises. Each rule yields (number in PROMISES.md, time, what it saw)."""

from collections import Counter
from typing import NamedTuple

from . import answers, cap, commands, conduct, guests, handovers, images, outcomes, pages, pauses
from .story import Story


class Violation(NamedTuple):
    promise: int
    at: float
    text: str

    def __str__(self):
        return f"promise {self.promise}, at {self.at:.3f}: {self.text}"


MODULES = (guests, outcomes, images, pages, cap, commands, answers, pauses, conduct, handovers)


def check(record, modules=MODULES):
    story = Story(record)
    found = {Violation(*seen) for m in modules for rule in m.RULES for seen in rule(record, story)}
    return sorted(found, key=lambda violation: violation.at)


def summary(record):
    """How much there was to check, so that an empty record does not pass for a clean one."""
    story = Story(record)
    outcomes = Counter(move.outcome for move in story.moves.values())
    drains = [drain.last for drain in story.drains.values()]
    counts = {
        "calls": len(record.calls),
        "guests": len(record.guests),
        "drains": len(story.drains),
        "committed": outcomes["COMMITTED"],
        "redirected": outcomes["REDIRECTED"],
        "aborted": outcomes["ABORTED"],
        "aborted after the handover": len(story.undone()),
        "with pages unread": sum(
            d["moves"]["committed"] - d["moves"].get("read_in_full", 0) for d in drains
        ),
        "pauses cancelled": sum(d["moves"].get("pauses_cancelled", 0) for d in drains),
        "refused": sum(len(drain["refusals"]) for drain in drains),
        "faults": len(record.faults),
        "slow hosts": len(record.limits),
        "restarts": len(story.restarts),
        "exports": sum(call.ok for call in record.said("vm export-image")),
        "off-rack": sum(event["kind"] == "off_rack" for event in story.events),
        "pages": sum(len(batch.pages) for batch in record.batches),
        "bases in other guests": sum(int(d["pages"].get("shared_bases", 0)) for d in drains),
        "resent": sum(drain["resent"] for drain in drains),
    }
    return ", ".join(f"{count} {name}" for name, count in counts.items())

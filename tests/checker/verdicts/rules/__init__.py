"""Holds a record to the promises. A rule yields (numbers in PROMISE-LIST.md, when, what is wrong).

All times are seconds of the one monotonic clock. A rule objects only to what is certain: a call
took effect somewhere between its begin and its end, and a fault may have had an effect until it
was undone.
"""

from . import answers, counts, definitions, domains, drains, guests, lives, operators, places
from . import local_disks, rolls, sights, stagings

MODULES = answers, guests, places, drains, domains, lives, sights, operators, counts
MODULES += rolls, stagings, definitions, local_disks
RULES = [rule for module in MODULES for rule in module.RULES]


def check(story):
    """Each objection once, as (when, promises, the round, what is wrong)."""
    found = {}
    for rule in RULES:
        for promises, at, text in rule(story):
            found.setdefault((promises, text), at)

    def theme(at):
        return next((r["theme"] for r in story.r["rounds"] if r["begin"] <= at <= r["end"]), "")

    return sorted((at, promises, theme(at), text) for (promises, text), at in found.items())

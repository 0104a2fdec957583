"""`gone` of a finished drain is a fresh look, which changes with its guest and not otherwise."""

import pytest

from made_up import A, B, C, call, drain, lives, record
from verdicts.rules.guests import gone_guests_follow_their_guests, outcomes_stand
from verdicts.story import Story


def objections(op="watch", moves_at=150, guest="db", **changes):
    """The drain is seen at 100 and at 200. By then its `gone` has that guest, on a third host."""
    r = record()
    lives(r, "db", (A, 0), (B, 15), (C, moves_at))
    before = drain("d", 10, 20, moves={}, gone=[], result="DRAINED")
    after = before | dict(gone=[dict(guest=guest, source=C)]) | changes
    for at, seen in ((100, before), (200, after)):
        call(r, op, at, at + 1, dict(drains=[seen]) if op == "drains" else seen)
    rules = outcomes_stand, gone_guests_follow_their_guests
    return [promise for rule in rules for promise, _, _ in rule(Story(r))]


def test_an_answer_about_one_drain_follows_a_guest_that_moves_on():
    assert objections() == []


@pytest.mark.parametrize(
    "facts",
    [dict(op="drains"), dict(moves_at=50), dict(moves_at=300), dict(guest="web"), dict(result="X")],
    ids=str,
)
def test_any_other_change_is_objected_to(facts):
    assert objections(**facts) == ["E11"]

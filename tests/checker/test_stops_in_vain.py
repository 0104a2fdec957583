"""Rule 37: a domain is refused after three late pauses, no sooner and no later."""

import pytest

from independent.record import Fault, Line
from independent.rules import pauses
from independent.rules.story import Story
from test_rules import GUEST, honest, refuse


def objections(tries=3, guest="linux-1", felt=3, cancelled=0, first="PAUSE", fault_at=None):
    record = honest()
    refuse(record, *(100 + 10 * n for n in range(tries)), beside=fault_at)
    report = record.calls[-1].reply
    report["drain"]["refusals"] = [dict(guest=guest, reason="it was stopped in vain 3 times")]
    for move in report["moves"][:tries]:
        move.update(guest=guest, stats=dict(pause_us=300_000, cancelled_pause_us=[]))
    report["moves"][0].update(abort_cause=first)
    report["moves"][0]["stats"].update(cancelled_pause_us=[300_000] * cancelled)
    if fault_at:
        report["moves"][-1].update(abort_cause="FAULT")
        record.faults.append(Fault("kill", ["r1-h1"], fault_at, fault_at + 1))
    record.guests[guest] = [Line(100.1 + 10 * n, "pause", "r2-h2", 9, 0, "") for n in range(felt)]
    rules = pauses.refusals_have_evidence, pauses.domains_are_seldom_stopped_in_vain
    return " ".join(text for rule in rules for _, _, text in rule(record, Story(record)))


@pytest.mark.parametrize(
    "facts", [{}, dict(tries=2, cancelled=1), dict(tries=4, felt=4, fault_at=105)]
)
def test_three_late_pauses_refuse_a_domain(facts):
    assert objections(**facts) == ""


@pytest.mark.parametrize(
    "facts, objection",
    [
        (dict(tries=2), "after 2 late pauses"),
        (dict(felt=2), "after 2 late pauses"),
        (dict(first="NO_ROOM"), "after 2 late pauses"),
        (dict(fault_at=105), "after 2 late pauses"),
        (dict(guest=GUEST), "after 3 tries"),
        (dict(tries=4, felt=4), "in vain 4 times"),
        (dict(cancelled=1, felt=4), "in vain 4 times"),
    ],
)
def test_any_other_count_is_caught(facts, objection):
    assert objection in objections(**facts)

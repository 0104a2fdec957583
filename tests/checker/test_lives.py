"""Each excuse for a domain covers its own case, and no near miss."""

import pytest

from verdicts.rules.answers import was_stopped
from verdicts.rules.domains import is_kept
from verdicts.rules.lives import (
    domains_boot_only_with_cause,
    reported_pause,
    running_domains_are_listed,
)
from verdicts.story import Bag, Story

A, B = "r01-h01", "r02-h01"


def call(op, at, reply, **args):
    return dict(op=op, args=args, begin=at, end=at + 0.1, ok=True, reply=reply)


def story(calls, starts=((1, A),), faults=()):
    lines = [
        dict(event="start", monotonic_ns=at * 10**9, host=host, pid=at) for at, host in starts
    ]
    record = dict(racks={}, unix=0, lab=[], acts=[], domains={"db": {}}, logs={"db": lines})
    record["lives"] = {str(line["monotonic_ns"]): (100, None) for line in lines}
    record["own_faults"] = [dict(do=do, hosts=[host], begin=40, end=45) for do, host in faults]
    return Story(record | dict(calls=calls))


@pytest.mark.parametrize(
    "state, host, labelled, at, objections",
    [
        ("found", A, "db", 49, 0),
        ("found", A, "db", 20, 1),
        ("found", A, "another", 49, 1),
        ("found", B, "db", 49, 1),
        ("stopped", A, "db", 49, 1),
    ],
)
def test_only_a_new_label_excuses_found(state, host, labelled, at, objections):
    listing = call("vms", 50, dict(vms=[dict(name="db", state=state, host=host)]))
    found = running_domains_are_listed(story([call("label", at, {}, name=labelled), listing]))
    assert len(list(found)) == objections


@pytest.mark.parametrize(
    "fault, has_event, objections",
    [
        (("power-loss", A), True, 0),
        (("power-loss", A), False, 1),
        (("partition", A), True, 1),
        (("power-loss", "r01-h02"), True, 1),
    ],
)
def test_only_a_reported_loss_of_power_excuses_a_boot_elsewhere(fault, has_event, objections):
    event = dict(sequence=1, kind="rebooted", subject="db", unix_ms=49_000)
    calls = [call("events", 60, dict(events=[event] * has_event))]
    found = domains_boot_only_with_cause(story(calls, ((1, A), (50, B)), [fault]))
    assert len(list(found)) == objections


def is_excused(
    changed=39.5,
    what="memory",
    fault="power-loss",
    keeper=A,
    text="this host's definition may be newer than the one that the guest has elsewhere",
    autostart=False,
    returned=None,
):
    event = dict(sequence=1, kind="kept", subject="db", actor=keeper, text=text, unix_ms=49_000)
    told = story([call("events", 60, dict(events=[event]))], faults=[(fault, A)])
    told.r["acts"] = [dict(domain="db", host=A, what=what, begin=changed, end=changed + 0.1)]
    told.moves = {1: Bag(guest="db", source=B, destination=A, handed_over=returned)}
    return is_kept(told, "db", A, dict(autostart=autostart), 70)


@pytest.mark.parametrize(
    "near_miss",
    [
        dict(changed=30),
        dict(changed=42),
        dict(what="state"),
        dict(what="place"),
        dict(fault="kill"),
        dict(keeper=B),
        dict(text="it has snapshots"),
        dict(autostart=True),
        dict(returned=55),
    ],
    ids=str,
)
def test_only_a_late_change_excuses_a_kept_definition(near_miss):
    assert is_excused() and not is_excused(**near_miss)


@pytest.mark.parametrize(
    "do, host, status, at, excused",
    [
        ("stop", A, 0, 42, True),
        ("stop", A, -6, 42, False),
        ("stop", A, 0, 50, False),
        ("stop", B, 0, 42, False),
        ("pause", A, 0, 42, False),
    ],
)
def test_only_a_clean_end_after_sigterm_is_no_crash(do, host, status, at, excused):
    end = dict(ns=at * 10**9, host=A, status=status)
    assert was_stopped(story([], faults=[(do, host)]), end) == excused


@pytest.mark.parametrize(
    "struck, paused, known, stats, reported",
    [
        (A, 39, 2, None, 2),
        (A, 39, 0, 2, 0),
        (B, 39, 2, None, 0),
        (A, 30, 2, None, 0),
        (A, 46, 2, None, 0),
        (B, 39, 2, 0, 0),
        (B, 39, 0, 2, 0),
        (B, 39, 2, 2, 2),
    ],
)
def test_only_a_struck_source_may_leave_its_pause_untold(struck, paused, known, stats, reported):
    move = Bag(source=A, paused=paused, known_pause_us=known * 10**6)
    if stats is not None:
        move.stats = dict(pause_us=stats * 10**6)
    assert reported_pause(story([], faults=[("power-loss", struck)]), move, paused + 2) == reported

"""Each excuse for a domain covers its own case, and no near miss."""

import pytest

from verdicts.rules.answers import was_stopped
from verdicts.rules.domains import awaits_a_lost_virsh, may_have_lost_power
from verdicts.rules.lives import (
    domains_boot_only_with_cause,
    reported_pause,
    running_domains_are_listed,
)
from verdicts.story import Bag, Story

A, B = "r01-h01", "r02-h01"


def call(op, at, reply, **args):
    return dict(op=op, args=args, begin=at, end=at + 0.1, ok=True, reply=reply)


def story(calls, starts=((1, A),), faults=(), autostart=False):
    lines = [
        dict(event="start", monotonic_ns=at * 10**9, host=host, pid=at) for at, host in starts
    ]
    record = dict(racks={}, unix=0, lab=[], acts=[], logs={"db": lines})
    record["domains"] = {"db": dict(autostart=autostart)}
    record["lives"] = {str(line["monotonic_ns"]): (100, None) for line in lines}
    record["own_faults"] = [dict(do=do, hosts=[host], begin=40, end=45) for do, host in faults]
    return Story(record | dict(calls=calls))


@pytest.mark.parametrize(
    "state, host, objections", [("running", A, 0), ("running", B, 1), ("unknown", A, 1)]
)
def test_a_running_domain_is_listed_as_such(state, host, objections):
    listing = call("vms", 50, dict(vms=[dict(name="db", state=state, host=host)]))
    assert len(list(running_domains_are_listed(story([listing])))) == objections


@pytest.mark.parametrize(
    "fault, autostart, objections",
    [
        (("power-loss", B), True, 0),
        (("power-loss", B), False, 1),
        (("partition", B), True, 1),
        (("power-loss", A), True, 1),
    ],
)
def test_only_autostart_on_a_rebooted_host_excuses_a_boot(fault, autostart, objections):
    found = domains_boot_only_with_cause(story([], ((1, A), (50, B)), [fault], autostart))
    assert len(list(found)) == objections


@pytest.mark.parametrize(
    "fault, since, excused",
    [
        (("power-loss", A), 0, True),
        (("power-loss", A), 50, False),
        (("power-loss", B), 0, False),
        (("kill", A), 0, False),
    ],
)
def test_only_its_own_hosts_loss_of_power_excuses_a_stop(fault, since, excused):
    assert may_have_lost_power(story([], faults=[fault]), "db", since, 70) == excused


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


@pytest.mark.parametrize(
    "fault, state, moved, excused",
    [
        (("power-loss", A), "paused", 10, True),
        (("power-loss", A), "paused", 50, False),
        (("power-loss", A), "running", 10, False),
        (("kill-libvirtd", A), "paused", 10, True),
        (("kill-libvirtd", A), "paused", 50, False),
        (("kill-libvirtd", B), "paused", 10, False),
        (("kill", A), "paused", 10, False),
        (("power-loss", B), "paused", 10, False),
    ],
)
def test_only_a_virsh_whose_source_was_lost_excuses_a_waiting_qemu(fault, state, moved, excused):
    s = story([], faults=[fault])
    s.r["acts"].append(
        dict(domain="db", verb="migrate", host=A, value=B, ok=False, begin=39, end=41)
    )
    s.moves[1] = Bag(guest="db", destination=B, opened=moved, decided=moved + 1)
    assert awaits_a_lost_virsh(s, "db", B, dict(state=state, persistent=False), 70) == excused

"""A source may tell of a move after its drain has finished. The drain's figures of pauses and
slowdown then follow its list of moves, and change in no other way."""

import itertools
import math
from typing import NamedTuple

COUNTS = ("pauses_over_limit", "pauses_cancelled", "broken_promises")
RANKS = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}


class Account(NamedTuple):
    """What one listed move adds to the figures."""

    pauses: tuple = ()  # in microseconds
    pauses_over_limit: int = 0
    pauses_cancelled: int = 0
    broken_promises: int = 0
    slowdown: float = 0


def account_of(drain, move):
    stats = move.get("stats", {})
    cancelled = [int(us) for us in stats.get("cancelled_pause_us", ())]
    last = int(move.get("known_pause_us", 0))
    pauses = (last, *cancelled) if last else tuple(cancelled)
    limit = int(stats.get("max_pause_us", 0)) or int(drain["max_pause_us"])
    over = sum(us > limit for us in pauses)
    broken = int(stats.get("pause", {}).get("pages_wrongly_unread", 0)) > 0
    return Account(pauses, over, len(cancelled), int(broken), stats.get("slowdown", 0))


def accounts_in(report):
    accounts = {move["id"]: account_of(report["drain"], move) for move in report["moves"]}
    return {move: account for move, account in accounts.items() if account != Account()}


def figures_from(accounts):
    pauses = sorted(us for account in accounts for us in account.pauses)
    rank = lambda share: pauses[math.ceil(share * len(pauses)) - 1] / 1000 if pauses else 0
    figures = {key: rank(share) for key, share in RANKS.items()}
    figures |= {key: sum(getattr(account, key) for account in accounts) for key in COUNTS}
    return figures | {"worst_slowdown": max((account.slowdown for account in accounts), default=0)}


def figures_of(drain):
    figures = {key: drain.get("pause", {}).get(key, 0) for key in RANKS}
    figures |= {key: drain["moves"].get(key, 0) for key in COUNTS}
    return figures | {"worst_slowdown": drain.get("worst_slowdown", 0)}


def without_figures(drain):
    rest = {key: value for key, value in drain.items() if key not in ("pause", "worst_slowdown")}
    return rest | {"moves": {key: n for key, n in drain["moves"].items() if key not in COUNTS}}


def differences(told, listed):
    return {key: (told[key], listed[key]) for key in told if abs(told[key] - listed[key]) > 1e-6}


def disagreements(report):
    """By name: what the totals say, and what follows from the list."""
    if report["drain"]["moves"].get("unreadable"):
        return {}
    return differences(figures_of(report["drain"]), figures_from(accounts_in(report).values()))


def is_borne_out(drain, reports):
    """Two sources may tell between two reports, so each move may be as any of them lists it."""
    told = figures_of(drain)
    if drain["moves"].get("unreadable"):
        return any(told == figures_of(report["drain"]) for report in reports)
    lists = [accounts_in(report) for report in reports]
    choices = [{each.get(move, Account()) for each in lists} for move in set().union(*lists)]
    mixes = itertools.product(*choices) if lists else ()
    return any(not differences(told, figures_from(mix)) for mix in mixes)


def fallen_below(least, figures):
    return [key for key in (*COUNTS, "max_ms", "worst_slowdown") if figures[key] < least[key]]


def may_be_seen_at_once(one, other, reports):
    """Either of two calls that overlap may have had the later answer."""
    return figures_of(one) == figures_of(other) or any(
        not fallen_below(figures_of(older), figures_of(newer)) and is_borne_out(newer, reports)
        for older, newer in ((one, other), (other, one))
    )


def unfounded_changes(sightings):
    """Takes one drain's (call, drain) in the order of their ends. Yields (call, what is wrong)."""
    finished = [(call, drain) for call, drain in sightings if drain["state"] == "FINISHED"]
    reports = [call for call, _ in finished if "drain" in call.reply and "moves" in call.reply]
    lists = [call.reply for call in reports]
    for call, drain in finished:
        earlier = [seen for other, seen in finished if other.end < call.begin]
        now = figures_of(drain)
        if not earlier and not may_be_seen_at_once(finished[0][1], drain, lists):
            yield call, f"its figures were both {figures_of(finished[0][1])} and {now}"
        if not earlier or now == figures_of(earlier[-1]):
            continue
        # A move that is told of may turn out to have had its group's higher limit.
        least = figures_of(earlier[-1]) | {COUNTS[0]: figures_of(earlier[0])[COUNTS[0]]}
        before = [other for other in reports if other.end < call.begin][-1:]
        if any(other is call for other in reports):
            witnesses = [call]
        else:
            witnesses = [other for other in reports if not before or other.end >= before[0].begin]
        is_list_as_before = before and all(
            accounts_in(other.reply) == accounts_in(before[0].reply) for other in witnesses
        )
        if fallen := fallen_below(least, now):
            yield call, f"its {fallen} fell"
        elif is_list_as_before and now != figures_of(before[0].reply["drain"]):
            yield call, f"its figures became {now}, though its list of moves stayed as it was"
        elif not is_borne_out(drain, [other.reply for other in witnesses]):
            yield call, f"its figures became {now}, which no list of its moves bears out"

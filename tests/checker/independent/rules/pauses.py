"""Pauses that are cancelled are owned up to, and a guest is refused only on evidence."""

import math
import re
from collections.abc import Iterator

from ..record import Record
from .images import RETURN
from .pages import undisturbed
from .story import Move, Story

OVERRUNS, FAILURES, RESTS = 5, 50, (2, 8, 30)  # docs/drains.md
STOPS_IN_VAIN = 3  # of a domain
PREDICTION_STANDS = 15  # seconds
UNCOMMITTED = "is not committed"  # in the reason for leaving a guest
COMMIT_WAITS = {"CANCELLED": 10, "INCOMPLETE": 120}  # seconds from the handover
STORE_LAG = 1  # seconds in which the coordinator may not have heard of a decision


def pauses_are_reported(record, story):
    latest = {call.reply["drain"]["id"]: call.reply for call in story.reports}
    for name, report in latest.items():
        drain = story.drains[name]
        if report["drain"]["state"] != "FINISHED" or not undisturbed(record, drain):
            continue
        cancelled_pauses = 0
        for told in report["moves"]:
            move, stats = story.moves[told["id"]], told.get("stats")
            if not stats:
                continue
            cancelled_pauses += len(stats["cancelled_pause_us"])
            longest = max(stats["cancelled_pause_us"], default=0) / 1000
            if len(stats["cancelled_pause_us"]) > 3:
                yield 36, move.decided, f"{move.id} went on after more than three pauses"
            if longest and report["drain"]["pause"]["max_ms"] < longest - 0.001:
                yield 36, move.decided, f"{name} leaves a pause of {longest} ms out of its figures"
            reported = len(stats["cancelled_pause_us"]) + bool(stats["pause_us"])
            later = (m for m in story.moves.values() if m.guest == move.guest and m is not move)
            until = min((m.opened for m in later if m.opened > move.opened), default=math.inf)
            lines = record.guests.get(move.guest, [])
            seen = sum(line.event == "pause" and move.opened < line.at < until for line in lines)
            quiet = sum(line.quiet and move.opened < line.at < until for line in lines)
            if quiet > 2 + len(stats["cancelled_pause_us"]):
                yield 36, move.decided, f"{move.guest} made {quiet} quiet stops in {move.id}"
            seen -= quiet
            if seen != reported:
                yield 36, move.decided, f"{move.guest} paused {seen} times; {move.id} has {reported}"
        total = report["drain"]["moves"].get("pauses_cancelled", 0)
        if total != cancelled_pauses:
            yield 36, drain.end, f"{name} lists {cancelled_pauses} pauses cancelled, and counts {total}"


def refusals_have_evidence(record, story):
    for name, drain in story.drains.items():
        for refusal in drain.last["refusals"] if drain.last["state"] == "FINISHED" else []:
            guest = refusal["guest"]
            tries = [m for m in story.moves.values() if m.gang == name and m.guest == guest]
            tries.sort(key=lambda move: move.opened)
            if UNCOMMITTED in refusal["reason"]:
                if doubt := doubt_about_commit(record, drain, tries[-1] if tries else None):
                    yield 37, drain.end, f"{name} left the commit of {guest}, but {doubt}"
                continue
            if said := re.search(r"needs a limit of at least (\d+) ms", refusal["reason"]):
                if int(said[1]) / 1000 <= story.pause_limit(drain, guest):
                    yield 37, drain.end, f"{guest} was refused for a pause that fits: {refusal}"
                since = max([drain.begin, *(move.opened for move in tries)])
                if drain.end - since < PREDICTION_STANDS - record.skew:
                    yield 37, drain.end, f"{guest} was refused on a brief prediction: {refusal}"
                continue
            if record.is_domain(guest) and "stopped in vain" in refusal["reason"]:
                if (stops := stops_since_a_fault(record, story, name, tries)) < STOPS_IN_VAIN:
                    yield 37, drain.end, f"{guest} was refused after {stops} late pauses: {refusal}"
                continue
            earlier = tries[: -len(RESTS)]
            if (
                sum(m.abort_cause == "PAUSE" for m in earlier) < OVERRUNS
                and len(earlier) < FAILURES
            ):
                yield 37, drain.end, f"{guest} was refused after {len(tries)} tries: {refusal}"
                continue
            blames = [move.abort_cause for move in tries if move.abort_cause != "CANCELLED"]
            if len(blames) <= FAILURES and set(blames[-len(RESTS) :]) != {"PAUSE"}:
                yield 37, drain.end, f"{guest} was refused on a trial that did not overrun"
            for rest, before, trial in zip(RESTS, tries[-4:], tries[-3:]):
                if trial.opened - before.decided < rest - record.skew:
                    yield 37, trial.opened, f"{guest} was refused on a trial with no {rest} s rest"
                for other in story.moves.values():
                    since, until = max(trial.opened, other.opened), min(
                        trial.decided, other.decided
                    )
                    shared = racks_of(record, trial) & racks_of(record, other)
                    if other is not trial and shared and since + record.skew < until:
                        yield 37, since, f"{guest} was refused on a trial beside {other.guest}"


def late_pauses(story: Story, move: Move) -> int:
    """By the reports. Rule 36 holds those against the guest's log."""
    told = [m for call in story.reports for m in call.reply["moves"] if m["id"] == move.id]
    stats = told[-1].get("stats") or {}
    ended_in_one = move.abort_cause == "PAUSE" and bool(stats.get("pause_us", move.pause))
    return ended_in_one + len(stats.get("cancelled_pause_us", ()))


def stops_since_a_fault(record: Record, story: Story, gang: str, tries: list[Move]) -> int:
    """The late pauses that the reports and the guest's log both show."""
    failed = (m for m in story.moves.values() if m.gang == gang and m.abort_cause == "FAULT")
    cleared = max((move.decided - STORE_LAG for move in failed), default=-math.inf)
    tries = [move for move in tries if move.decided > cleared]
    if not tries:
        return 0
    begin, end = tries[0].opened - record.skew, story.drains[gang].end + record.skew
    lines = record.guests.get(tries[0].guest, [])
    felt = sum(line.event == "pause" and not line.quiet and begin < line.at < end for line in lines)
    return min(felt, sum(late_pauses(story, move) for move in tries))


def domains_are_seldom_stopped_in_vain(
    record: Record, story: Story
) -> Iterator[tuple[int, float, str]]:
    for name, drain in story.drains.items():
        limits = {seen["max_pause_us"] for _, seen in drain.sightings}
        if len(limits) > 1 or not undisturbed(record, drain):
            continue
        moves = [move for move in story.moves.values() if move.gang == name]
        for guest in {move.guest for move in moves if record.is_domain(move.guest)}:
            stops = sum(late_pauses(story, move) for move in moves if move.guest == guest)
            if stops > STOPS_IN_VAIN:
                yield 37, drain.begin, f"{name} stopped {guest} in vain {stops} times"


def doubt_about_commit(record, drain, move):
    """Why the drain had no right to end before that move's commit, if it had none."""
    due = drain.end - COMMIT_WAITS[drain.last["result"]] + record.skew
    if not (move and move.handed_over and move.handed_over < due):
        return "it did not wait"
    if move.decided < drain.end - STORE_LAG:
        return "that move had ended"
    if any(guest == move.guest and begin < drain.end < end for guest, begin, end in record.holds):
        return None  # the campaign itself kept its resume from ending
    # A commit needs the source, the destination's rack, and the control hosts, which have no rack.
    needed = (None, record.racks[move.destination])
    faults = record.faults_in(drain.end - RETURN, drain.end)
    struck = (host for fault in faults for host in fault.hosts)
    if not any(host == move.source or record.racks.get(host) in needed for host in struck):
        return "no fault held it up"
    return None


def racks_of(record, move):
    return {record.racks[move.source], record.racks[move.destination]}


RULES = (pauses_are_reported, refusals_have_evidence, domains_are_seldom_stopped_in_vain)

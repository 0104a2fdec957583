"""Byte for byte, one place, always runnable: judged from the guests' own logs."""

import math
import re
from collections import Counter

from .images import RETURN

STALL = 5  # seconds beyond max_pause: a busy machine explains less, and only a fault more
RECOVERY = 30  # seconds after a fault has been undone for which it may still hold things up


def one_copy_runs(record, story):
    returns = {id(restart.line) for restart in story.restarts if restart.returned}
    for guest, lines in record.guests.items():
        if lines and lines[0].event != "start":
            yield 5, lines[0].at, f"{guest} began with {lines[0].event}"
        for before, line in zip(lines, lines[1:]):
            if line.event == "start" or line.loaded or id(line) in returns:
                off = record.lost_power(before.host, before.at, line.at)
                if before.event != "pause" and not off:
                    yield 5, line.at, f"{guest} began on {line.host} while it ran on {before.host}"
            elif line.copy != before.copy:
                yield 5, line.at, f"{guest}: {line.event} on {line.host}, after {before.host} had it"
    pids = {guest: [line.pid for line in lines] for guest, lines in record.guests.items()}
    reached = {}
    for guest, at, pid in record.writers:
        later = pids.get(guest, [])[reached.get(guest, 0) :]
        if pid in later:
            reached[guest] = reached.get(guest, 0) + later.index(pid)
        else:
            yield 5, at, f"{guest} was written by process {pid}, out of its turn"


def memory_is_unchanged(record, story):
    restarts = {id(restart.line) for restart in story.restarts}
    for guest, lines in record.guests.items():
        for before, line in zip(lines, lines[1:]):
            if line.event == "resume" and id(line) not in restarts and line.memory != before.memory:
                yield 1, line.at, f"{guest} paused as {before.memory} and resumed as {line.memory}"
    for guest, at, ok in record.proofs:
        if not ok:
            yield 1, at, f"something other than {guest} has changed its memory"


def restarts_have_a_cause(record, story):
    for restart in story.restarts:
        if not record.lost_power(restart.owner, restart.since, restart.line.at):
            yield 9, restart.line.at, (
                f"{restart.guest} began on {restart.line.host} with no committed move,"
                f" though {restart.owner} had not lost power"
            )


def restarts_are_reported(record, story):
    asked = [call for call in record.said("events") if call.ok]
    if not asked:
        return
    told = Counter((event["subject"], event["kind"]) for event in asked[-1].reply)
    for restart in (each for each in story.restarts if not record.is_domain(each.guest)):
        kind = restart.kind
        told[restart.guest, kind] -= 1
        if restart.line.at < asked[-1].begin and told[restart.guest, kind] < 0:
            yield 11, restart.line.at, f"{restart.guest} was {kind}, and no event says so"


def hidden_restarts(record, story, event):
    """Yields (line, kind) for restarts that the guest's log alone does not show as such."""
    guest, at = event["subject"], record.time(event["unix_ms"])
    lines = record.guests.get(guest, [])
    blamed = record.racks.keys() & re.findall(r"[\w-]+", event["text"].partition("because")[2])
    for call in record.said("vm create"):  # its first host lost power before it had run there
        if lines and any(argument.endswith(f"/{guest}.toml") for argument in call.arguments):
            if any(record.lost_power(host, call.begin - RETURN, at) for host in blamed):
                yield lines[0], "rebooted"
    for move in story.undone():  # so did its destination
        for before, line in zip(lines, lines[1:]):
            if before is move.pause and line.copy == before.copy:
                if record.lost_power(move.destination, move.opened, line.at):
                    yield line, "restored"


def reported_restarts_happen(record, story):
    """An event is written with the decision. Only the chosen host's loss of power may overtake it."""
    events = [event for event in story.events if event["kind"] in ("restored", "rebooted")]
    for event in (event for event in events if record.rests and "text" in event):
        guest, at = event["subject"], record.time(event["unix_ms"])
        host = event["text"].split()[1].rstrip(",")
        later = (record.time(other["unix_ms"]) for other in events if other["subject"] == guest)
        rests = [rest["at"] for rest in record.rests]
        until = min((then for then in (*later, *rests) if then > at), default=at)
        shown = [(each.line, each.kind) for each in story.restarts if each.guest == guest]
        if any(
            (line.host, kind) == (host, event["kind"]) and at - record.skew < line.at < until
            for line, kind in (*shown, *hidden_restarts(record, story, event))
        ):
            continue
        # The coordinator may not know yet that the host has just rebooted.
        off = record.lost_power(host, at - RETURN, until)
        if at < until and not off and not story.may_have("vm delete", guest, 0, until):
            yield 11, at, f"{guest} is said to be {event['kind']} on {host}, and never ran there"


def long_pauses_have_a_cause(record, story):
    for guest, lines in record.guests.items():
        limit = STALL + max((story.pause_limit(d, guest) for d in story.drains.values()), default=0)
        for line, following in zip(lines, lines[1:]):
            held = sum(  # by the campaign itself
                max(0, min(end, following.at) - max(begin, line.at))
                for name, begin, end in record.holds
                if name == guest
            )
            seconds = following.at - line.at - held
            if line.event == "pause" and seconds > limit:
                if not record.faults_in(line.at - RECOVERY, following.at):
                    yield 8, line.at, f"{guest} was paused for {seconds:.1f} s with no fault"


def all_run_in_the_end(record, story):
    for at, trouble in record.troubles:
        yield 10, at, trouble
    for rest in record.rests or [{"at": math.inf}]:
        for guest, lines in record.guests.items():
            lines = [line for line in lines if line.at < rest["at"]]
            if not lines or story.may_have("vm delete", guest, -math.inf, rest["at"]):
                continue
            last = lines[-1]
            if last.event == "pause":
                yield 7, last.at, f"{guest} was left paused on {last.host}"
            elif "vms" in rest:
                listed = [vm["host"] for vm in rest["vms"] if vm["name"] == guest]
                copies = rest["processes"].get(guest)
                if listed != [last.host] or copies != [list(last.copy)]:
                    yield 10, rest["at"], f"{guest} is listed on {listed}, with processes {copies}"
            elif not any(name == guest and at > last.at for name, at, _ in record.proofs):
                yield 10, last.at, f"{guest} gave no sign of life after it began on {last.host}"


def daemons_last(record, story):
    for earlier, rest in zip(record.rests, record.rests[1:]):
        for host, pid in earlier["daemons"].items():
            faults = record.faults_in(earlier["at"], rest["at"])
            ended = (f for f in faults if f.do in ("kill", "power-loss", "wipe", "stale-disk"))
            if rest["daemons"].get(host) != pid and not any(host in f.hosts for f in ended):
                yield 31, rest["at"], f"the daemon of {host} ended by itself"


RULES = (
    one_copy_runs,
    memory_is_unchanged,
    restarts_have_a_cause,
    restarts_are_reported,
    reported_restarts_happen,
    long_pauses_have_a_cause,
    all_run_in_the_end,
    daemons_last,
)

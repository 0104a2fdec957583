"""What a move does to its guest on the way, and what is told of it."""

import math

from .commands import reopened
from .pages import undisturbed

PROMPTLY = 5  # seconds, on a busy machine
NOTICEABLE = 0.2  # seconds by which a pause is surely known to be over its limit


def open_at(story, guest, at):
    return [m for m in story.moves.values() if m.guest == guest and m.opened <= at <= m.closed]


def dead_copies_abort(record, story):
    for guest, host, at, started in record.dead_copies:
        for move in (move for move in open_at(story, guest, at) if move.destination == host):
            if move.outcome == "COMMITTED":
                yield 40, at, f"{move.id} was committed to a copy of {guest} that had died"
            others = record.faults_in(move.opened - PROMPTLY, move.decided)
            if started or any(fault.do not in ("no-start", "copy-dies") for fault in others):
                continue
            if move.pause:
                yield 40, at, f"{guest} was paused, though its QEMU on {host} never started"
            if move.decided > at + PROMPTLY:
                yield 40, at, f"{move.id} went on for {move.decided - at:.1f} s with no QEMU"


def overruns_are_called_off(record, story):
    for guest, begin, end in record.late_answers:
        for move in open_at(story, guest, begin):
            limit = story.pause_limit(story.drains[move.gang], guest)
            in_it = move.pause and move.pause.at <= begin
            if move.handed_over and in_it and end - begin > limit + NOTICEABLE:
                yield 41, begin, f"{guest} was handed over in a pause of over {end - begin:.2f} s"


def slowing_is_reported(record, story):
    all_stats = {m["id"]: m.get("stats") for call in story.reports for m in call.reply["moves"]}
    for guest, at, _, share in record.slowings:
        for move in open_at(story, guest, at) if share else []:
            drain, stats = story.drains[move.gang], all_stats[move.id] or {}
            if drain.last["state"] != "FINISHED" or not undisturbed(record, drain):
                continue
            if not (stats.get("throttled") and stats.get("throttle_reason")):
                yield 42, move.decided, f"{guest} was throttled, and {move.id} does not say so"
            elif not drain.last["worst_slowdown"]:
                yield 42, drain.end, f"{move.gang} says that it throttled no guest"


def slowing_ends(record, story):
    for rest in record.rests:
        shares = {pid: (at, share) for _, at, pid, share in record.slowings if at < rest["at"]}
        for guest, copies in rest["processes"].items():
            since, share = shares.get(copies[0][1], (math.inf, 0))
            last = max(
                (
                    m.decided
                    for m in story.moves.values()
                    if m.guest == guest and m.opened < rest["at"]
                ),
                default=0,
            )
            if share and max(since, last) + PROMPTLY < rest["at"]:
                yield 42, rest["at"], f"{guest} is still throttled, with no move open"


def places_stay_cordoned(record, story):
    statuses = [c for c in record.said("status") if c.ok and not c.reply["unconfirmed"]]
    for name, drain in story.drains.items():
        told = drain.sightings[0][0].end
        for place in drain.last["places"]:
            until = reopened(record, story, place, drain.begin)
            for call in (call for call in statuses if told < call.begin and call.end < until):
                for host in call.reply.get("hosts", []):
                    if record.within(host["name"], [place]) and not host["cordoned"]:
                        yield 43, told, f"{host['name']} is not cordoned, though {name} was to"


def orders_are_logged(record, story):
    asked = [call for call in record.said("events") if call.ok]
    for name, drain in story.drains.items() if asked else []:
        if drain.sightings[0][0].end > asked[-1].begin or "started_by" not in drain.last:
            continue
        actor = drain.last["started_by"]
        about = ("drain", name, actor)
        texts = [e["text"] for e in story.events if (e["kind"], e["drain"], e["actor"]) == about]
        due = {"started", "cancelled"} if drain.last["result"] == "CANCELLED" else {"started"}
        for word in due if drain.end < asked[-1].begin else []:
            if not any(text.startswith(word) for text in texts):
                yield 44, drain.begin, f"no event says that {actor} {word} {name}"


def dry_runs_change_nothing(record, story):
    for at, before, after in record.dry_runs:
        if before != after:
            yield 45, at, f"a dry run changed {[key for key in before if before[key] != after[key]]}"


RULES = (
    dead_copies_abort,
    overruns_are_called_off,
    slowing_is_reported,
    slowing_ends,
    places_stay_cordoned,
    orders_are_logged,
    dry_runs_change_nothing,
)

"""What the clients were told, put in order, and matched with what the guests logged."""

import math
from dataclasses import dataclass, field

from ..record import Line


@dataclass
class Move:
    id: str
    gang: str
    guest: str
    source: str
    destination: str
    outcome: str
    opened: float
    decided: float
    abort_cause: str = ""
    pause: Line | None = None  # the source's last, while the move was open
    handed_over: float | None = None  # when the guest was given to the destination

    @property
    def closed(self):
        """When the move stopped being open, which for a committed one is before it was decided."""
        return self.handed_over or self.decided


@dataclass
class Drain:
    begin: float
    sightings: list = field(default_factory=list)  # (call, the drain as it gave it), as they ended

    @property
    def last(self):
        finished = (seen for _, seen in self.sightings if seen["state"] == "FINISHED")
        return next(finished, self.sightings[-1][1])

    @property
    def end(self):
        finished = self.last["state"] == "FINISHED"
        return self.begin + self.last["elapsed_seconds"] if finished else math.inf


@dataclass
class Restart:
    """A copy that began to run, and did not take over from a move's source on its destination."""

    guest: str
    before: Line
    line: Line
    owner: str  # the host that last had the right to run it
    since: float  # and had it from then
    returned: Move | None = None  # the aborted move, if it is that move's paused instance

    @property
    def kind(self):
        return "restored" if self.line.loaded or self.returned else "rebooted"


def drains_in(call):
    if call.reply is None or call.verb.split()[0] not in ("drain", "drains"):
        return []
    if call.verb == "drain --dry-run":
        return []
    if call.verb == "drains list":
        return call.reply
    return [call.reply.get("drain", call.reply)]


class Story:
    def __init__(self, record):
        self.record = record
        self.drains, self.moves, self.restarts = {}, {}, []
        for call in sorted(record.calls, key=lambda call: call.end):
            for seen in drains_in(call):
                drain = Drain(record.time(seen["started_unix_ms"]))
                self.drains.setdefault(seen["id"], drain).sightings.append((call, seen))
        self.reports = [call for call in record.said("drains report") if call.ok]
        for call in self.reports:
            for move in call.reply["moves"]:
                if move["id"] not in self.moves:
                    self.moves[move["id"]] = self._move(move)
        self.events = next((call.reply for call in record.said("events")[::-1] if call.ok), [])
        self.commits = {}
        for move in sorted(self.moves.values(), key=lambda move: move.decided):
            if move.outcome == "COMMITTED":
                self.commits.setdefault(move.guest, []).append(move)
        for guest, lines in record.guests.items():
            self._find_restarts(guest, lines)

    def _move(self, told):
        record = self.record
        names = ("id", "gang", "guest", "source", "destination", "outcome")
        times = (record.time(told[key]) for key in ("opened_unix_ms", "decided_unix_ms"))
        move = Move(*(told[name] for name in names), *times, told.get("abort_cause", ""))
        if told.get("handed_over_unix_ms"):
            move.handed_over = record.time(told["handed_over_unix_ms"])
        for line in record.guests.get(move.guest, []):
            during = move.opened - record.skew <= line.at <= move.closed + record.skew
            if during and line.event == "pause" and line.host == move.source:
                move.pause = line
        return move

    def handover_at(self, line):
        return next((m for m in self.moves.values() if m.handed_over and m.pause is line), None)

    def undone(self):
        """The moves that were aborted after their handover."""
        return [m for m in self.moves.values() if m.handed_over and m.outcome == "ABORTED"]

    def _find_restarts(self, guest, lines):
        for before, line in zip(lines, lines[1:]):
            if line.event != "start" and not line.loaded:
                for move in self.undone():
                    arrived = before.host == move.destination and before.loaded
                    if arrived and move.pause and move.pause.copy == line.copy:
                        if lines[lines.index(move.pause) + 1] is before:
                            self.restarts.append(
                                Restart(guest, before, line, before.host, before.at, move)
                            )
                continue
            move = self.handover_at(before)
            if not move:
                self.restarts.append(Restart(guest, before, line, before.host, before.at))
            elif line.host != move.destination or not line.loaded:
                self.restarts.append(Restart(guest, before, line, move.destination, before.at))

    def pause_limit(self, drain, guest):
        """In seconds. A campaign sets a group's limit once, and names its guests after it."""
        for call in self.record.said("group set"):
            group, *options = call.arguments
            if guest.startswith(group) and "--max-pause" in options:
                return int(options[options.index("--max-pause") + 1].removesuffix("ms")) / 1000
        return drain.last["max_pause_us"] / 1e6

    def last_commit(self, guest, at):
        earlier = [m for m in self.commits.get(guest, []) if m.decided <= at + self.record.skew]
        return earlier[-1] if earlier else None

    def may_have(self, verb, subject, begin, end):
        """Whether such a request may have taken effect in that interval, answered or not."""
        return any(
            subject in call.arguments and call.begin <= end and (call.end >= begin or not call.ok)
            for call in self.record.said(verb)
        )

    def next_call(self, verb, subject, after):
        """When the first such request that could take effect after `after` was made."""
        calls = self.record.said(verb)
        begins = (c.begin for c in calls if subject in c.arguments and c.end >= after)
        return min(begins, default=math.inf)

"""Follows one guest through its own log: one copy at a time, and no write lost or repeated."""

import math
from dataclasses import dataclass, field

from ..units import SECOND_NS

_SLOWDOWN_WINDOW_NS = 5 * SECOND_NS
_DESTROYS_A_COPY = ("wipe", "stale-disk", "corrupt")


@dataclass
class History:
    violations: list[str] = field(default_factory=list)
    pauses: list[dict] = field(default_factory=list)
    moves: list[dict] = field(default_factory=list)  # the line on which each resumed
    restored: int = 0
    rebooted: int = 0


def copy_of(line):
    return line["host"], line["pid"]


def follow(record, name):
    return _Follower(record, name).history


def _reported_handovers(record, name):
    moves = (move for drain in record.drains for move in drain.get("moves", []))
    ours = (move for move in moves if move["guest"] == name and move.get("handed_over_unix_ms"))
    return sorted(ours, key=lambda move: move["handed_over_unix_ms"])


class _Follower:
    def __init__(self, record, name):
        self._record = record
        self._name = name
        self._image = None  # the pause of the last move, and the rack that it went to
        self._handovers = _reported_handovers(record, name)  # those that the log has yet to reach
        self._paused_copy = None  # the pause of a handover that is reported not to have committed
        self._quiet_ms = 0  # of the stops since the last pause
        self.history = History()
        lines = record.logs[name]
        if not (lines and lines[0]["event"] == "start") and not record.unlogged:
            self._violation("has no record of its start")
        for last, line in zip(lines, lines[1:]):
            if last["event"] == "pause" and not line.get("loaded"):
                self._note_unseen_handover(last, line)
            if copy_of(line) == copy_of(last):
                self._same_copy(last, line)
            elif self._paused_copy and copy_of(line) == copy_of(self._paused_copy):
                self._return(last, line)
            elif line["event"] == "start":
                self._reboot(last, line)
            elif not line.get("loaded"):
                self._violation(
                    f"ran on {line['host']} after a later copy had run on {last['host']}"
                )
            elif last["event"] == "pause" and not self._is_restore(last, line):
                self._move(last, line)
            else:
                self._restore(last, line)
        if lines:
            self._check_image_was_damaged(lines[-1])

    def _is_restorable(self):
        """A domain has no image. Once it has stopped, it can only be booted."""
        return not self._record.family(self._name).qemu

    def _violation(self, what):
        self.history.violations.append(f"{self._name} {what}")

    def _same_copy(self, last, line):
        if (last["event"] == "pause") == (line["event"] == "pause") or line["event"] == "start":
            self._violation(f"logged {line['event']} after {last['event']} on {line['host']}")
        elif line.get("quiet"):
            self._compare(last, line)
            self._quiet_ms += (line["monotonic_ns"] - last["monotonic_ns"]) / 1e6
        elif line["event"] == "resume":
            self._end_of_pause(last, line, "aborted")
        elif line["writes"] < last["writes"]:
            self._violation(f"lost count of its writes on {line['host']}")

    def _is_restore(self, pause, line):
        """A guest that lost its host in the pause of a second move goes back to its first image."""
        return line["writes"] != pause["writes"] and self._image and self._died(pause, line)

    def _move(self, pause, line):
        if line["monotonic_ns"] + self._record.skew_ns < pause["monotonic_ns"]:
            self._violation(f"ran on {line['host']} before it had paused on {pause['host']}")
        self._check_image_was_damaged(pause)
        if self._take_handover(pause, line["host"]) == "ABORTED":
            self._paused_copy = pause
            return self._end_of_pause(pause, line, "aborted")
        self._end_of_pause(pause, line, "committed")
        self._image = pause, self._record.scenario.rack_of(line["host"])
        self.history.moves.append(line)

    def _take_handover(self, pause, destination):
        """The reported outcome of the guest's next handover, if that is the one in this pause."""
        for move in self._handovers[:1]:
            if (move["source"], move["destination"]) == (pause["host"], destination):
                return self._handovers.pop(0)["outcome"]
        return None

    def _note_unseen_handover(self, pause, line):
        """A destination may lose power after the handover, and before the guest has run there."""
        for move in self._handovers[:1]:
            if self._record.lost_power(
                move["destination"], pause["monotonic_ns"], line["monotonic_ns"]
            ):
                undone = self._take_handover(pause, move["destination"]) == "ABORTED"
                if undone and copy_of(line) != copy_of(pause):
                    self._paused_copy = pause

    def _return(self, last, line):
        """The destination lost power before the commit, so the paused instance runs again."""
        self.history.restored += 1
        self._check_fenced(last, line)
        self._check_is_restorable(line)
        self._compare(self._paused_copy, line)
        self._paused_copy = None

    def _check_paused_copy_was_lost(self, line):
        pause, self._paused_copy = self._paused_copy, None
        if pause and not self._died(pause, line) and self._is_restorable():
            self._violation(
                f"began anew on {line['host']}, though {pause['host']} had its paused instance"
            )

    def _check_image_was_damaged(self, line):
        """The guest has stayed at the destination of an aborted move."""
        pause, self._paused_copy = self._paused_copy, None
        faults = (fault for fault in self._record.faults() if fault["do"] == "corrupt")
        # A destination from which it has moved on did not lose it, whatever happened there later.
        died = line is self._record.logs[self._name][-1] and self._record.lost_power(
            line["host"], line["monotonic_ns"], math.inf
        )
        if pause and not died and not any(line["host"] in fault["hosts"] for fault in faults):
            self._violation(f"ran on at {line['host']}, though its move there is reported aborted")

    def _check_is_restorable(self, line):
        if not self._is_restorable():
            self._violation(f"went back to earlier memory on {line['host']}, though it is a domain")

    def _check_who_booted(self, last, line):
        """Gangway boots a domain only where libvirt's autostart would have."""

        def meanwhile(kind):
            span = range(last["monotonic_ns"], line["monotonic_ns"])
            return [event for event in self._record.all(kind) if event["ns"] in span]

        host = line["host"]
        by_hand = any(
            (e["guest"], e["host"]) == (self._name, host) for e in meanwhile("virsh-start")
        )
        host_booted = any(host in event["hosts"] for event in meanwhile("power-on"))
        if not by_hand and not (host_booted and self._record.family(self._name).hardware.autostart):
            self._violation(f"was booted on {host}, and neither by `virsh start` nor by autostart")

    def _end_of_pause(self, pause, line, outcome):
        self._compare(pause, line)
        self.history.pauses.append({
            "guest": self._name,
            "ns": pause["monotonic_ns"],
            "ms": (line["monotonic_ns"] - pause["monotonic_ns"]) / 1e6 + self._quiet_ms,
            "quiet_ms": self._quiet_ms,
            "source": pause["host"],
            "destination": line["host"],
            "outcome": outcome,
        })  # fmt: skip
        self._quiet_ms = 0

    def _compare(self, pause, line):
        for key in ("writes", "sha256"):
            if pause.get(key) != line.get(key):
                self._violation(
                    f"paused on {pause['host']} with {key} {pause.get(key)}, "
                    f"but resumed on {line['host']} with {line.get(key)}"
                )

    def _died(self, last, line):
        return self._record.lost_power(last["host"], last["monotonic_ns"], line["monotonic_ns"])

    def _check_fenced(self, last, line):
        if not self._died(last, line):
            how = "ran in two places: it " if last["event"] != "pause" else ""
            self._violation(
                f"{how}was started on {line['host']} though {last['host']} had kept its power"
            )

    def _restore(self, last, line):
        self.history.restored += 1
        if last["event"] == "pause":
            self._note_unseen_handover(last, line)
        self._check_fenced(last, line)
        self._check_is_restorable(line)
        self._check_paused_copy_was_lost(line)
        if self._image:
            self._compare(self._image[0], line)
        elif not self._record.unlogged:
            self._violation(f"was restored on {line['host']}, but had no committed image")

    def _reboot(self, last, line):
        self.history.rebooted += 1
        if not self._is_restorable():
            self._check_who_booted(last, line)
        # It may have been committed to a host that failed before it could run there.
        in_a_pause = last["event"] == "pause" and self._paused_copy is not last
        unseen = self._committed_to(last) if in_a_pause else None
        if not unseen and self._paused_copy is not last:
            self._check_fenced(last, line)
        self._check_paused_copy_was_lost(line)
        rack = self._is_restorable() and (unseen or (self._image and self._image[1]))
        if rack and self._copies_destroyed(rack, line["monotonic_ns"]) < 2:
            self._violation(f"was rebooted on {line['host']} though {rack} had a safe image of it")
        self._image = None

    def _committed_to(self, pause):
        for drain in self._record.drains:
            for move in drain.get("moves", []):
                ours = (move["guest"], move["source"]) == (self._name, pause["host"])
                if ours and move["outcome"] == "COMMITTED":
                    return self._record.scenario.rack_of(move["destination"])
        return None

    def _copies_destroyed(self, rack, by):
        """How many of the rack's disks were gone for good. Losing both copies is not covered."""
        return len({
            host
            for fault in self._record.faults()
            if fault["ns"] <= by
            and (fault["do"] in _DESTROYS_A_COPY or fault["until"] == float("inf"))
            for host in fault["hosts"]
            if self._record.scenario.rack_of(host) == rack
        })  # fmt: skip


def worst_slowdown(record, name):
    """The largest share of any five seconds for which the guest was held back."""
    end = max((event["ns"] for event in record.events), default=0)
    held = [line for line in record.side_logs.get(name, []) if line["event"] == "held"]
    spans = []
    for index, line in enumerate(held):
        if line["share"]:
            begin = line["monotonic_ns"]
            ends = [held[index + 1]["monotonic_ns"] if index + 1 < len(held) else end]
            ends += [
                event["since_ns"]
                for event in record.all("power-off")
                if line["host"] in event["hosts"] and event["ns"] > begin
            ]
            spans.append((begin, min(ends), line["share"]))

    def share_from(start):
        stop = start + _SLOWDOWN_WINDOW_NS
        total = sum(share * max(0, min(b, stop) - max(a, start)) for a, b, share in spans)
        return total / _SLOWDOWN_WINDOW_NS

    starts = [edge for a, b, _ in spans for edge in (a, b - _SLOWDOWN_WINDOW_NS)]
    return max(map(share_from, starts), default=0.0)

"""What the other rules leave to the campaigns, or demand only while nothing fails."""

import math

from .drains import span
from .lives import PAUSE_SLACK, is_too_long, may_be_longer


def hashes_are_logged(s):
    """Two missing hashes would be equal."""
    for guest, lines in s.r["logs"].items():
        for line in lines:
            if line.get("loaded") and not line.get("sha256"):
                yield "A1", line["monotonic_ns"] / 1e9, f"{guest} arrived, and logged no hash"


def resends_are_counted(s):
    spans = [span(s, drain) for drain in s.sightings]
    for begin, end, last in spans:
        gangs = [gang for gang in s.r["gangs"] if begin <= gang["begin"] <= end]
        is_alone = sum(b <= end and begin <= e for b, e, _ in spans) == 1
        if last["state"] != "FINISHED" or len(gangs) != 1 or not is_alone:
            continue
        resent, twice = last["resent"], gangs[0]["twice"]
        # A page that came and was never kept may be counted either way, but is then lost in flight.
        least = 0 if last["uncounted_racks"] else gangs[0].get("kept_twice", 0)
        if not s.struck(begin - 5, end, s.hosts_of(last["places"])):
            least = max(least, twice - last["pages"]["lost_in_flight"])
        if not least <= resent <= twice or resent != sum(last["resent_by_cause"].values()):
            text = f"{least} to {twice} pages crossed again in {last['id']}, which reports {resent}"
            yield "A9", end, f"{text}: {last['resent_by_cause']}"


def caps_hold_at_both_ends(s):
    """While a move of a running drain is open between two racks, whatever else fails."""
    for drain, sightings in s.sightings.items():
        steps = [c for c in s.calls["steer"] if c.args["drain"] == drain]
        caps = [(-math.inf, -math.inf, sightings[0][1]["cap_bits_per_second"])]
        caps += [(c.begin, c.end, c.args["cap"]) for c in steps if c.args["action"] == "SET_CAP"]
        # A paused drain lets a restore have the default cap.
        until = min((c.begin for c in steps if c.args["action"] == "PAUSE"), default=math.inf)
        worst = {}
        for move in s.moves.values():
            ends = s.racks[move.source], s.racks.get(move.destination)
            if move.gang != drain or not move.opened or not move.handed_over or ends[0] == ends[1]:
                continue
            for uplink in (f"{ends[0]} out", f"{ends[1]} in"):
                for at, sent in s.r["uplinks"].get(uplink, ()):
                    if move.opened + 2 <= at and at + 1.25 <= min(move.handed_over, until):
                        lately = [
                            cap for begin, end, cap in caps if begin < at + 1.25 and at - 12 < end
                        ]
                        before = [cap for _, end, cap in caps if end <= at - 12]
                        share = 8 * sent / max(lately + before[-1:])
                        worst[uplink] = max(worst.get(uplink, (0, 0)), (share, at))
        for uplink, (share, at) in worst.items():
            if share > 1:
                yield "A10 E9", at, f"{uplink} carried {share:.3f} times the cap of {drain}"


def restarts_respect_cordons(s):
    """A guest may stay on its host, or in its rack while that is being drained (recovery.md)."""
    for event in s.restarts:
        host = event.text.split()[1].rstrip(",;")
        seen = [
            v[event.subject]
            for c, v in s.lists
            if event.subject in v and event.at - 30 < c.end < event.at
        ]
        homes = {vm[end] for vm in seen for end in ("host", "destination") if vm[end]}
        for hosts, since, until in s.cordoned():
            if host in hosts and homes and not homes & hosts and since < event.at - 1 < until - 2:
                yield "E3", event.at, f"{event.subject} was {event.kind} on {host}, which was cordoned"


def taken_back(s):
    """(guest, host, from, until, the move or None): each pause after which the same process ran on."""
    for guest, instances in s.instances.items() if s.r["members"] else ():
        lines = s.r["logs"][guest]
        for line, after in zip(lines, lines[1:]):
            if (line["event"], after["event"], line["pid"]) == ("pause", "resume", after["pid"]):
                begin, end = line["monotonic_ns"] / 1e9, after["monotonic_ns"] / 1e9
                moves = [
                    m
                    for m in s.moves.values()
                    if m.guest == guest and m.opened and m.opened - 0.1 <= begin
                ]
                if not after.get("quiet"):
                    yield guest, line["host"], begin, end, max(
                        moves, key=lambda m: m.opened, default=None
                    )


def pauses_that_are_taken_back_count_too(s):
    for guest, host, begin, end, move in taken_back(s):
        if move and is_too_long(s, move, begin, end):
            yield "C3", end, f"{guest} was paused for {end - begin:.1f} s, and ran on at {host}"
        cancelled = getattr(move, "stats", {}).get("cancelled_pause_us", ())
        told = max([getattr(move, "known_pause_us", 0), *cancelled]) / 1e6
        if end - begin > told + PAUSE_SLACK and not may_be_longer(s, move, end):
            yield "E11", end, f"{guest} stood for {end - begin:.2f} s on {host}, and the report says {told} s"


RULES = (
    hashes_are_logged,
    resends_are_counted,
    caps_hold_at_both_ends,
    restarts_respect_cordons,
    pauses_that_are_taken_back_count_too,
)

"""What the probe in a domain's QEMU saw, whether lost guests return, and how long pauses last."""

import math

from ..story import CONTROL
from .domains import autostarts
from .drains import span
from .operators import LIST_LAG

PAUSE_SLACK = 0.25  # seconds. On busy cores, no log of 225 pauses passed its report by over 0.01


def domain_logs(s):
    return {name: s.r["logs"][name] for name in s.r.get("domains", ()) if name in s.r["logs"]}


def domains_arrive_unchanged(s):
    for name, lines in domain_logs(s).items():
        last = None
        for line in lines:
            if line["event"] == "pause":
                last = line
            elif line.get("loaded") and last and line.get("sha256") != last.get("sha256"):
                at = line["monotonic_ns"] / 1e9
                yield "A1", at, f"{name} resumed on {line['host']} with other memory than it had"
    for it in s.saw("writer"):
        if it.wrong or it.failed:
            yield "A1 B4", it.at, f"{it.guest} had {it.wrong} wrong reads and {it.failed} errors"


def domains_boot_only_with_cause(s):
    for name in domain_logs(s):
        starts = [a for a in s.r["acts"] if (a["domain"], a["verb"]) == (name, "start")]
        automatic = list(autostarts(s, name, 0, math.inf))
        for it in s.instances[name][1:]:
            is_asked = any(a["begin"] < it.born < a["end"] + 5 for a in starts)
            if it.first["event"] == "start" and not is_asked and it not in automatic:
                yield "K2 C1 H3", it.born, f"{name} was booted on {it.host}, and nobody had asked"


def running_domains_are_listed(s):
    for name in domain_logs(s):
        for it in s.instances[name]:
            for call, vms in s.lists:
                since = call.begin - LIST_LAG
                if any(begin < since and call.end < end for begin, end in it.runs):
                    vm = vms.get(name, {})
                    listed = vm.get("state"), vm.get("host")
                    if listed != ("running", it.host) and not s.struck(since, call.end):
                        yield "H1 F2 K5", call.end, f"{name} runs on {it.host}, and is listed as {listed}"


def lost_guests_return(s):
    for it in s.saw("outage"):
        for name, why in it.down.items():
            yield "C4", it.at, f"{name} stayed down while {it.host} was off: {why}"


def pauses(s):
    """(move, seconds) for each committed move whose pause and resume are in its guest's log."""
    for guest, commits in s.commits.items():
        for move in commits:
            for it in s.instances.get(guest, ()):
                is_arrival = it.host == move.destination and it.first.get("loaded")
                is_meddled = any(
                    act["domain"] == guest and act["begin"] < it.born and move.opened < act["end"]
                    for act in s.r.get("acts", ())
                    if act["what"] in ("state", "place")
                )
                if is_arrival and move.sha and move.paused < it.born < move.decided:
                    if not is_meddled:
                        yield move, it.born - move.paused


def is_too_long(s, move, begin, end):
    """A cut between hosts for guests is no excuse, since both ends still reach the store."""
    limit = s.sightings[move.gang][-1][1]["max_pause_us"] / 1e6
    faults = s.struck(begin - 5, end, [move.source, move.destination, *CONTROL])
    return end - begin > limit + PAUSE_SLACK and all(
        fault.do == "severed" and not set(fault.hosts) & set(CONTROL) for fault in faults
    )


def reported_pause(s, move, until):
    """In seconds. Only a source that was struck may have left no `stats`."""
    if s.struck(move.paused, until + 5, [move.source]):
        return move.known_pause_us / 1e6
    return min(move.known_pause_us, getattr(move, "stats", {}).get("pause_us", 0)) / 1e6


def may_be_longer(s, move, until):
    """Only a daemon that was struck can have missed the end of a pause, and only of a domain's."""
    return (
        getattr(move, "pause_end_unseen", False)
        and move.guest in s.r.get("domains", ())
        and s.struck(move.opened, until + 5, [move.source, move.destination])
    )


def pauses_keep_their_limit_and_are_reported(s):
    for move, seconds in pauses(s):
        until = move.paused + seconds
        if is_too_long(s, move, move.paused, until):
            yield "C3", until, f"{move.guest} was paused for {seconds:.1f} s"
        reported = reported_pause(s, move, until)
        if not reported or (seconds > reported + PAUSE_SLACK and not may_be_longer(s, move, until)):
            text = f"{move.guest} was paused for {seconds:.2f} s, and the report says {reported} s"
            yield "E11", until, text


def running_domains_keep_their_changes(s):
    """domains.py looks only at the definitions."""
    for rest in s.r["rests"] if "acts" in s.r else ():
        last = {
            (act["domain"], act["what"]): act
            for act in sorted(s.r["acts"], key=lambda act: act["end"])
            if act["end"] < rest["at"]
        }
        for (name, what), act in last.items():
            for host, copy in rest["libvirt"][name]["copies"].items():
                live = copy.get(f"live_{what}", act["value"])
                is_for_both = act["ok"] and what != "title"  # one round edits only the definition
                if is_for_both and copy["state"] != "shut off" and live != act["value"]:
                    yield "H3 B4", act["end"], f"{name} runs on {host} with the {what} {live!r}"


def only_suspended_domains_are_refused_as_such(s):
    for drain in s.sightings:
        begin, end, last = span(s, drain)
        for refusal in last["refusals"] if "acts" in s.r else ():
            states = [
                act
                for act in s.r["acts"]
                if (act["domain"], act["what"]) == (refusal["guest"], "state")
                and act["begin"] < end
            ]
            settled = [n for n, act in enumerate(states) if act["ok"] and act["end"] < begin]
            lately = states[max(settled, default=0) :]
            if "suspended" in refusal["reason"] and all(a["value"] != "paused" for a in lately):
                yield "E6", end, f"nobody suspended {refusal['guest']}: {refusal['reason']}"


RULES = (
    domains_arrive_unchanged,
    domains_boot_only_with_cause,
    running_domains_are_listed,
    lost_guests_return,
    pauses_keep_their_limit_and_are_reported,
    running_domains_keep_their_changes,
    only_suspended_domains_are_refused_as_such,
)

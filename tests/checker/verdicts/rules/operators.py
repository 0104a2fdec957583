"""What scripts and the web page were told, and whether lists, totals and events leave nothing out."""

import collections

from independent.rules.late_pauses import disagreements

from ..story import CONTROL

PAGE_LAG = 16  # seconds: the page waits up to 5 for its next request, and 10 for the answer
LIST_LAG = 15  # seconds, as recovery.md says


def outcomes_are_as_documented(s):
    for it in s.saw("outcome"):
        if it.got != it.wanted:
            yield it.promises, it.at, f"{it.what}: {it.got}, and not {it.wanted}"


def the_page_is_current(s):
    for it in s.saw("page"):
        if it.verdict != "Safe to switch off":
            continue
        since = it.begin - PAGE_LAG
        if sum(s.surely(host, since, it.at) for host in CONTROL) > 1:
            yield "E1 F1", it.at, f"the page calls {it.drain} safe without a majority in the store"
        for call, said in s.sightings.get(it.drain, ()):
            is_over = said["state"] == "FINISHED" and "uncordoned" in said["not_safe_because"]
            if is_over and call.end < since or said["state"] != "FINISHED" and call.begin > it.at:
                yield "E1", it.at, f"the page calls {it.drain} safe, and the API does not"


def own_caps_hold(s):
    for it in s.saw("own-cap"):
        for uplink in (f"{it.rack} in", f"{it.rack} out"):
            seconds = [
                (sent, at)
                for at, sent in s.r["uplinks"][uplink]
                if it.since + 2 <= at <= it.at - 1.25
            ]
            sent, at = max(seconds, default=(0, 0))
            if 8 * sent > it.cap:
                yield "A10 E9", at, f"{uplink} carried {8 * sent / it.cap:.3f} times the rack's own cap"


def running_guests_run(s):
    for call, vms in s.lists if s.r["members"] else ():
        for name, vm in vms.items():
            if vm["state"] != "running" or vm["note"] or vm["last_error"]:
                continue
            since = call.begin - LIST_LAG
            its = s.instances.get(name, ())
            if any(b <= call.end and since <= e for it in its for b, e in it.runs):
                continue
            if any(since < e.at < call.end for e in s.restarts if e.subject == name):
                continue
            yield "F2", call.end, f"{name} is listed as running on {vm['host']}, and stood for 15 s"


def totals_agree_with_the_list(s):
    for call in s.ok("report"):
        drain = call.reply["drain"]
        end = drain["started_unix_ms"] + 1000 * drain["elapsed_seconds"]
        moves = call.reply["moves"]
        if drain["state"] == "FINISHED":  # recovery.md: a later commit is listed, and not counted
            for key, (told, listed) in disagreements(call.reply).items():
                yield "E11", call.end, f"{drain['id']} has {key} {told}, and lists {listed}"
            moves = [move for move in moves if move["decided_unix_ms"] <= end]
        listed = collections.Counter(move["outcome"].lower() for move in moves)
        for outcome in ("committed", "aborted", "redirected"):
            if (total := drain["moves"][outcome]) != listed[outcome]:
                text = f"{drain['id']} counts {total} {outcome}, and lists {listed[outcome]}"
                yield "E11", call.end, text


def dry_runs_exit_as_they_say(s):
    for call in s.ok("plan"):
        if call.via == "cli":
            is_left = call.reply["obstacles"] or any(m["refused"] for m in call.reply["moves"])
            if (call.status == 3) != bool(is_left):
                yield "E10", call.end, f"a dry run exited with {call.status}, against its own list"


def changed_cordons_have_events(s):
    last = max((call.begin for call in s.ok("events") if hasattr(call, "doubts")), default=0)
    events = [e for e in s.events.values() if e.kind in ("cordon", "uncordon", "drain")]
    kind_of = lambda e: "uncordon" if e.text.startswith("uncordoned") else e.kind  # as of a return
    for place, writes in s.cordons().items():
        writes = sorted(writes)
        for (_, ended, before), (begin, end, on) in zip(writes, writes[1:]):
            kinds = ("cordon", "drain") if on else ("uncordon",)
            if ended < begin and end < last and before != on:
                if not any(
                    kind_of(e) in kinds
                    and place in e.subject.split()
                    and e.actor == "lab"
                    and begin - 0.01 <= e.at <= end + 0.01
                    for e in events
                ):
                    yield "F8", end, f"the cordon of {place} became {on}, and no event says so"


RULES = (
    outcomes_are_as_documented,
    the_page_is_current,
    own_caps_hold,
    running_guests_run,
    totals_agree_with_the_list,
    dry_runs_exit_as_they_say,
    changed_cordons_have_events,
)

"""Each guest runs in one place, unchanged, and is restarted only with need and with an event."""

import math

from independent.rules.late_pauses import unfounded_changes, without_figures

from ..story import CONTROL, LOSS, SILENT, deleted, refusal

SLACK = 5  # seconds between a change of a guest's process and libvirt's word of it


def one_place_and_byte_for_byte(s):
    for guest, instances in s.instances.items():
        runs = sorted((begin, end, it.host) for it in instances for begin, end in it.runs)
        for (_, end, first), (begin, until, second) in zip(runs, runs[1:]):
            if begin < end:
                end = min(end, until)
                yield "A5", begin, f"{guest} ran on {first} and on {second} for {end - begin:.3f} s"
        paused = {}
        for line in s.r["logs"][guest]:
            if line["event"] == "pause":
                paused[line.get("sha256")] = line
            elif line["event"] == "resume" and line.get("sha256") not in paused and s.r["members"]:
                yield "A1", line[
                    "monotonic_ns"
                ] / 1e9, f"{guest} resumed on {line['host']} with memory that it never paused with"


def outcomes_stand(s):
    seen = {}
    for call in s.ok("report"):
        drain, listed = call.reply["drain"], {move["id"]: move for move in call.reply["moves"]}
        for key, (since, outcome) in seen.setdefault(drain["id"], {}).items():
            if since < call.begin and listed.get(key, {}).get("outcome") != outcome:
                yield "A3", call.end, f"move {key} was {outcome}, and is now {listed.get(key, {}).get('outcome')}"
        seen[drain["id"]] = {
            key: (call.end, move["outcome"]) for key, move in listed.items()
        } | seen[drain["id"]]
        if drain["state"] == "FINISHED":
            if drain["moves"]["committed"] > drain["moves"]["guests"]:
                yield "E11", s.at(
                    drain["started_unix_ms"]
                ), f"{drain['id']} has moved {drain['moves']['committed']} of {drain['moves']['guests']} guests"
            for kind in ("restored", "rebooted"):
                if drain["moves"][kind] != sum(e["kind"] == kind for e in call.reply["restarts"]):
                    yield "E11", call.end, f"{drain['id']} counts {drain['moves'][kind]} {kind}, and lists another number"
    for drain, sightings in s.sightings.items():
        for call, change in unfounded_changes(sightings):
            yield "E11", call.end, f"{drain} had finished, and then {change}"
        free = ("safe_to_switch_off", "not_safe_because", "inactive_domains", "stranded", "gone")
        fixed = lambda d: {k: v for k, v in without_figures(d).items() if k not in free}
        ended = [(c, fixed(d)) for c, d in sightings if d["state"] == "FINISHED"]
        for call, later in ended[1:]:
            if changed := [key for key in later if later[key] != ended[0][1][key]]:
                yield "E11", call.end, f"{changed} of the finished drain {drain} changed"
                break
        # api.proto lets `stranded` follow a lost host, so only a fault of that host may change it.
        whole = [(c, d) for c, d in sightings if d["state"] == "FINISHED"]
        for (before, old), (call, new) in zip(whole, whole[1:]):
            both = old.get("stranded", []) + new.get("stranded", [])
            for each in (each for each in both if both.count(each) == 1):
                if not s.struck(before.begin - 30, call.end, [each["source"]]):
                    yield "E11", call.end, f"the finished drain {drain} changed its word on whether {each['guest']} is stranded"
    for guest, commits in s.commits.items():
        for move in commits:
            arrived = [
                it
                for it in s.instances.get(guest, ())
                if it.host == move.destination
                and it.first.get("sha256") == move.sha
                and move.handed_over - 0.1 <= it.born
            ]
            if s.r["members"] and (
                not move.sha
                or not arrived
                and not s.struck(move.opened, move.decided + 20, [move.destination], LOSS)
            ):
                yield "J2", move.decided, f"the move of {guest} to {move.destination} is committed, and its log does not show it"


def gone_guests_follow_their_guests(s):
    """api.proto: a list of drains has `gone` as each ended, and an answer about one looks afresh.
    So a guest's entry may change only once that guest has started, moved or ended, or in a fault.
    """

    def has_cause(guest, begin, end):
        spans = [(it.born, it.born) for it in s.instances.get(guest, ())]
        spans += [(it.alive, it.dead) for it in s.instances.get(guest, ()) if it.dead < math.inf]
        spans += [
            (move.opened or 0, move.decided or math.inf)
            for move in s.moves.values()
            if move.guest == guest
        ]
        return s.struck(begin - 30, end) or any(
            first <= end + SLACK and begin - SLACK <= last for first, last in spans
        )

    for drain, sightings in s.sightings.items():
        ended = [(c, d) for c, d in sightings if d["state"] == "FINISHED"]
        listed = [(c, d.get("gone", [])) for c, d in ended if c.op == "drains"]
        if changed := [call for call, gone in listed if gone != listed[0][1]]:
            yield "E11", changed[0].end, f"the list of drains changed `gone` of {drain}"
        fresh = [(c, d.get("gone", [])) for c, d in ended if c.op != "drains"]
        for (before, old), (call, new) in zip(fresh, fresh[1:]):
            for guest in sorted(
                {each["guest"] for each in old + new if (old + new).count(each) == 1}
            ):
                if not has_cause(guest, min(before.begin, call.begin), call.end):
                    yield "E11", call.end, f"the finished drain {drain} changed its word on where {guest} is"


def restarts_are_needed_exact_and_reported(s):
    for guest, instances in s.instances.items() if s.r["members"] else ():
        moves = [m for m in s.moves.values() if m.guest == guest and m.handed_over]
        events = [e for e in s.restarts if e.subject == guest]
        for it in instances:
            if (
                not it.paused
                and it.dead < s.r["end"]
                and not s.struck(it.alive - 1, it.dead, [it.host], LOSS)
                and not deleted(s, guest, it.dead)
            ):
                yield "B4", it.dead, f"{guest} was ended on {it.host}, which had not lost power"
        for it in instances[1:]:
            loaded = it.first["event"] == "resume"
            event = next(
                (
                    e
                    for e in reversed(events)
                    if e.at <= it.born and f"on {it.host}," in e.text + ","
                ),
                None,
            )
            move = next(
                (
                    m
                    for m in sorted(moves, key=lambda m: -m.handed_over)
                    if m.destination == it.host and m.handed_over - 0.1 <= it.born
                ),
                None,
            )
            previous = instances[instances.index(it) - 1]
            if (
                loaded
                and move
                and move.handed_over > previous.born
                and not (event and event.at > move.handed_over)
            ):
                continue
            asked = any(
                guest in c.args["names"] and previous.born < c.begin < it.born
                for c in s.calls["reboot"]
            )
            if asked:
                continue
            if not event or event.at < previous.born - 0.1:
                yield "C6", it.born, f"{guest} was restarted on {it.host} without an event"
            elif (event.kind == "restored") != loaded:
                yield "C6", it.born, f"{guest} is said to be {event.kind} on {it.host}, and its log says otherwise"
            commit = next((m for m in reversed(s.commits[guest]) if m.decided < it.born), None)
            booted_since = commit and any(
                o.first["event"] == "start" and commit.decided < o.born < it.born for o in instances
            )
            prunes = [
                c
                for c in s.calls["prune"]
                if commit
                and guest in c.args["names"]
                and c.end > commit.handed_over
                and c.begin < it.born
            ]
            pruned = bool(prunes)
            # A prune may drop the image of a guest that runs, but not all that is left of a lost one.
            if (
                pruned
                and not loaded
                and not booted_since
                and all(c.begin > previous.dead for c in prunes)
            ):
                yield "B4", it.born, f"the image of {guest} was pruned when its host was off"
            if commit and loaded and it.first["sha256"] != commit.sha:
                yield "A7 C5", it.born, f"{guest} was restored on {it.host}, but not to its last commit"
            elif commit and not loaded and not pruned and not booted_since:
                yield "A7 C5", it.born, f"{guest} was rebooted on {it.host}, although it had a committed image"
        for n, event in enumerate(events):
            host, until = (
                event.text.split()[1].rstrip(",;"),
                events[n + 1].at if n + 1 < len(events) else math.inf,
            )
            ran = [
                begin
                for it in instances
                if it.host == host
                for begin, _ in it.runs
                if event.at - 0.1 <= begin <= until
            ]
            ends = min(
                ran
                + [until]
                + [c.begin for c in s.calls["delete"] if c.args["name"] == guest]
                + [s.r["end"]]
            )
            told = any(
                e.subject == guest
                and e.at > event.at
                and e.kind not in ("restored", "rebooted", "reboot")
                and e.actor == "coordinator"
                for e in s.events.values()
            )
            if (
                not ran
                and not told
                and not deleted(s, guest, event.at + 120)
                and not s.struck(event.at - 15, event.at + 15, [host], SILENT)
            ):
                yield "C6", event.at, f"{guest} is said to be {event.kind} on {host}; it never ran there, and no event says so"
            if ends - event.at > 60 and not s.struck(event.at, ends, [host, *CONTROL]):
                yield "C4 C9", event.at, f"{guest} was down for {ends - event.at:.0f} s after the event '{event.kind}' on {host}"
    for call, vms in s.lists:
        for name, vm in vms.items():
            event = next(
                (e for e in reversed(s.restarts) if e.subject == name and e.at < call.begin), None
            )
            if vm["state"] == "failed" and vm["kind"] == "emulated":
                holders = next(
                    (
                        v[name]["image_hosts"]
                        for c, v in reversed(s.lists)
                        if c.end < call.begin and v.get(name, {}).get("state") == "running"
                    ),
                    [],
                )
                if not all(
                    s.struck(call.begin - 300, call.end, [host], ("wipe", "stale-disk", "corrupt"))
                    for host in holders
                ):
                    yield "A6 A7", call.end, f"{name} has failed ({vm['last_error']}), although {holders} had its image"
                later = [
                    e
                    for e in s.events.values()
                    if e.subject == name
                    and event
                    and event.at < e.at < call.end + 1
                    and e.actor == "coordinator"
                ]
                if (
                    event
                    and event.kind == "restored"
                    and not later
                    and any(c.begin > call.end for c in s.ok("events"))
                ):
                    yield "C6 C7", event.at, f"the last event of {name} says 'restored {event.text}', but it is failed: {vm['last_error']}"


def lists_tell_the_truth(s):
    made = {c.args["name"]: c.end for c in s.ok("create")} | {
        name: 0 for name in s.instances if name not in {c.args["name"] for c in s.calls["create"]}
    }
    gone = {c.args["name"]: c.end for c in s.ok("delete") if c.via == "cli" or not c.reply["vms"]}
    for call, vms in s.lists if s.r["members"] else ():
        for name, instances in s.instances.items():
            if name not in vms:
                if made.get(name, math.inf) < call.begin and not deleted(s, name, call.end):
                    yield "B3", call.end, f"{name} is not listed"
            elif gone.get(name, math.inf) < call.begin:
                yield "F5", call.end, f"{name} is listed after its deletion"
            elif vms[name]["state"] == "running":
                elsewhere = [
                    it.host
                    for it in instances
                    if it.host != vms[name]["host"]
                    and any(b < call.begin and call.end < e for b, e in it.runs)
                ]
                if elsewhere:
                    yield "F2", call.end, f"{name} is listed on {vms[name]['host']}, and runs on {elsewhere[0]}"
    for call in s.calls["create"]:
        name, instances = call.args["name"], s.instances.get(call.args["name"], [])
        running = call.ok and (
            call.via == "cli" or all(vm["state"] == "running" for vm in call.reply["vms"])
        )
        if running and not (instances and instances[0].born <= call.end):
            yield "F4", call.end, f"vm create said that {name} runs, and it had not started"
        if (
            call.args.get("host_is_off")
            and not running
            and "cordon" not in str(call.reply or call.said)
        ):
            yield "F4", call.end, f"{name} was not started elsewhere, when {call.args['host']} was off: {call.status} {call.reply or call.said}"
        if call.via != "cli" and refusal(call) and instances:
            yield "F3", call.end, f"vm create was refused, and {name} was started"
    for name, end in gone.items():
        if any(it.alive > end + 0.5 for it in s.instances.get(name, ()) if not it.paused):
            yield "F5", end, f"{name} still ran after its deletion was acknowledged"


RULES = (
    one_place_and_byte_for_byte,
    outcomes_stand,
    gone_guests_follow_their_guests,
    restarts_are_needed_exact_and_reported,
    lists_tell_the_truth,
)

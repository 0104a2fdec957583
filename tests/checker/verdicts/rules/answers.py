"""Answers are current, keep their form, and never go back."""

import bisect
import collections
import itertools
import math

from ..story import CONTROL, POWER


def register(promise, what, first, writes, reads):
    """One writer. Each read must give a write that was current during it, and none older than an earlier read gave."""
    writes = [(-math.inf, -math.inf, first), *sorted(writes)]
    begins = [w[0] for w in writes]
    ends, floors = [], []
    for begin, end, value in sorted(reads, key=lambda read: read[1]):
        seen = bisect.bisect_left(ends, begin)
        low = max(n for n in range(bisect.bisect_right(begins, begin)) if writes[n][1] < begin)
        fits = [
            n
            for n in range(
                max(low, floors[seen - 1] if seen else 0), bisect.bisect_right(begins, end)
            )
            if writes[n][2] == value
        ]
        if not fits:
            yield promise, end, f"{what} was read as {value}; the last acknowledged or seen value was {writes[max(low, floors[seen - 1] if seen else 0)][2]}"
        ends.append(end)
        floors.append(max(floors[-1:] + fits[:1], default=0))


def settings_are_current(s):
    for group, field, first in (
        ("g", "max_moving", 0),
        ("g", "max_pause_us", 0),
        ("g", "separate_hosts", False),
        ("whole", "max_moving", 0),
    ):
        writes = [
            (c.begin, c.end if c.ok else math.inf, c.args["fields"][field])
            for c in s.calls["group"]
            if c.args["group"] == group and field in c.args["fields"]
        ]
        reads = [
            (
                c.begin,
                c.end,
                next((g.get(field, 0) for g in c.reply["groups"] if g["name"] == group), first),
            )
            for c in s.ok("groups")
        ]
        reads += [
            (c.begin, c.end, c.reply.get(field, 0))
            for c in s.ok("group")
            if c.args["group"] == group == "g"
        ]
        yield from register("F1 F6", f"{field} of group {group}", first, writes, reads)
    writes = [(c.begin, c.end if c.ok else math.inf, c.args["cap"]) for c in s.calls["rack-cap"]]
    reads = [
        (c.begin, c.end, rack["own_cap_bits_per_second"])
        for c in s.statuses
        for rack in c.reply["racks"]
        if rack["name"] == "r03"
    ]
    yield from register("F1 B3", "the cap of r03", 0, writes, reads)
    cordons, reads = s.cordons(), collections.defaultdict(list)
    for call in s.statuses:
        racks = {rack["name"]: rack["cordoned"] for rack in call.reply["racks"]}
        for place, on in [
            *racks.items(),
            *((h["name"], h["cordoned"]) for h in call.reply["hosts"] if not racks[h["rack"]]),
        ]:
            reads[place].append((call.begin, call.end, on))
    for place in reads:
        yield from register(
            "F1 F7", f"the cordon of {place}", False, cordons.get(place, []), reads[place]
        )


def never_back(promise, what, sightings):
    ends, most = [], []
    for begin, end, value in sorted(sightings, key=lambda each: each[1]):
        if (n := bisect.bisect_left(ends, begin)) and value < most[n - 1]:
            yield promise, end, f"{what} went back from {most[n - 1]} to {value}"
        ends.append(end)
        most.append(max(most[-1:] + [value]))


def nothing_goes_back(s):
    yield from never_back("F1", "the term", [(c.begin, c.end, c.reply["term"]) for c in s.statuses])
    yield from never_back(
        "F1 F8",
        "the last event",
        [
            (c.begin, c.end, max((e["sequence"] for e in c.reply["events"]), default=0))
            for c in s.ok("events")
        ],
    )
    for guest in s.instances:
        yield from never_back(
            "F1",
            f"the epoch of {guest}",
            [
                (c.begin, c.end, vms[guest]["epoch"])
                for c, vms in s.lists
                if guest in vms and vms[guest]["kind"] == "emulated"
            ],
        )
    for drain, seen in s.sightings.items():
        yield from never_back(
            "F1",
            f"the commits of {drain}",
            [(c.begin, c.end, d["moves"]["committed"]) for c, d in seen],
        )
        yield from never_back(
            "F1",
            f"the end of {drain}",
            [(c.begin, c.end, d["state"] == "FINISHED") for c, d in seen],
        )


def events_stand(s):
    for call in s.ok("events"):
        numbers = [e["sequence"] for e in call.reply["events"]]
        if numbers != sorted(set(numbers)):
            yield "F8", call.end, "events are out of order"
        for e in call.reply["events"]:
            if any(getattr(s.events[e["sequence"]], key) != value for key, value in e.items()):
                yield "F8", call.end, f"event {e['sequence']} changed"
    last = [call for call in s.ok("events") if hasattr(call, "doubts")][-1]  # the last whole list
    kept = {e["sequence"] for e in last.reply["events"]}
    known = {e["sequence"] for c in s.ok("events") if c.end < last.begin for e in c.reply["events"]}
    if len(kept) < 10000 and (lost := sorted(known - kept)[:3]):
        yield "F8", last.end, f"events {lost} vanished"
    times = collections.defaultdict(list)
    for e in s.events.values():
        times[e.kind].append(e.at)
    for op, kind in (
        ("group", "group"),
        ("rack-cap", "cap"),
        ("create", "create"),
        ("delete", "delete"),
    ):
        for call in s.ok(op):
            nothing = (
                op == "group"
                and 0 in call.args["fields"].values()
                or op == "delete"
                and call.args["name"] not in s.instances
            )
            if (
                call.end < last.begin
                and not nothing
                and not any(call.begin - 0.01 <= at <= call.end + 0.01 for at in times[kind])
            ):
                yield "F8", call.end, f"{op} {call.args} was acknowledged, and has no event"


def was_stopped(s, end):
    """Whether that daemon ended with 0 because it was told to. One that has only just been started
    may have no handler yet, and then dies of the recorder's SIGTERM itself."""
    at, hosts = end["ns"] / 1e9, [end["host"]]
    is_early = end["status"] == -15 and s.struck(at - 0.5, at, hosts, ["kill"])
    return bool((end["status"] == 0 or is_early) and s.struck(at, at, hosts, ["stop"]))


def answers_have_their_form(s):
    killed = [s.roll_call(it) for it in s.saw("command") if it.is_cut]
    for it in s.saw("stop"):
        if not it.ended:
            yield "F12", it.at, f"the {it.part} of {it.host} did not end in 30 s after SIGTERM"
    for call in itertools.chain(*s.calls.values()):
        if call.via != "cli" and call.status not in (None, 200) and call.op != "ready":
            if call.status not in (307, 400, 403, 404, 409, 500, 502, 503, 507) or not (
                isinstance(call.reply, dict) and call.reply.get("error")
            ):
                yield "F9", call.end, f"{call.op} answered {call.status} {call.reply}"
            elif call.status == 500 and call.op not in ("export", "label"):
                yield "F9", call.end, f"{call.op} {call.args} failed with 500, which is not repeated: {call.reply['error']}"
        if call.op == "refused" and call.status not in (400, 404):
            yield "F3", call.end, f"{call.args} was answered with {call.status}"
        if call.via == "cli" and call.status not in (0, 1, 2, 3) and call not in killed:
            yield "F12", call.end, f"gangway {' '.join(call.words)} ended with {call.status}"
        if call.op in ("group", "rack-cap") and not call.ok and call.status not in (None, 503):
            yield "F3", call.end, f"{call.op} {call.args} was refused: {call.status} {call.reply or call.said}"
        if call.via == "cli" and call.op in ("report", "watch") and call.reply:
            drain = call.reply.get("drain", call.reply)
            is_down = any(not each["destination"] for each in drain["lost"])
            has_stayed = any(each["reason"] for each in drain["definitions"])
            is_done = drain["safe_to_switch_off"] and not is_down and not has_stayed
            if drain["state"] == "FINISHED" and (call.status == 0) != is_done:
                yield "E4", call.end, f"{call.op} exited with {call.status}, and safe is {drain['safe_to_switch_off']}"
    for e in s.r["lab"]:
        if e["event"] == "crashed" and not was_stopped(s, e):
            yield "F12", e[
                "ns"
            ] / 1e9, f"{e['program']} on {e['host']} ended by itself with {e['status']}"
    for name in s.r["crashed"]:
        yield "F12", s.r["end"], f"the daemon of {name} ended by itself"


def no_answer_without_a_majority(s):
    for call in itertools.chain(*s.calls.values()):
        if (
            call.via != "cli"
            and call.status == 200
            and not (call.op == "status" and call.reply["unconfirmed"])
        ):
            begin = call.begin - 0.5
            cut = any(
                f.hosts == [call.via]
                and f.do == "partition"
                and f.since <= begin
                and call.end <= f.until
                for f in s.faults
            )
            if (
                cut
                or sum(s.surely(c, begin, call.end, (*POWER, "kill", "pause")) for c in CONTROL) > 1
            ) and not hasattr(call, "doubts"):
                yield "F10" if call.op == "ready" else "F1", call.end, f"{call.via} answered {call.op} with 200 although it could not reach a majority"
    for guest, lines in s.r["logs"].items():
        for line in lines:
            at = line["monotonic_ns"] / 1e9
            if (
                line["event"] == "pause"
                and s.r["members"]
                and sum(s.surely(c, at - 4, at, (*POWER, "kill", "pause")) for c in CONTROL) > 1
            ):
                after = lines[lines.index(line) + 1 :][:1]
                if not (after and after[0].get("quiet")):
                    yield "G3", at, f"{guest} was paused when the store had had no majority for 4 s"


def status_tells_of_failures(s):
    for call in s.statuses:
        for member in call.reply["store"]:
            if member["healthy"] and s.surely(
                member["name"], call.begin - 5, call.end, (*POWER, "kill", "pause")
            ):
                yield "F11", call.end, f"{member['name']} is called healthy 5 s after it failed"
        for host in call.reply["hosts"]:
            if host["live"] and s.surely(host["name"], call.begin - 15, call.end, (*POWER, "kill")):
                yield "F11", call.end, f"{host['name']} is called live 15 s after it failed"
            if host["used_bytes"] > host["memory_bytes"]:
                yield "E13", call.end, f"{host['name']} is given {host['used_bytes']} of its {host['memory_bytes']} bytes"


RULES = (
    settings_are_current,
    nothing_goes_back,
    events_stand,
    answers_have_their_form,
    no_answer_without_a_majority,
    status_tells_of_failures,
)

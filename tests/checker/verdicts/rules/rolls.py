"""A roll works only on empty racks, and only in its order. Chosen moves and returns arrive."""

import math

from ..story import POWER
from .drains import span


def racks_are_empty_and_held(s):
    for it in s.saw("command"):
        if it.step != "run":
            continue
        hosts = s.hosts_of([it.rack])
        running = [
            name
            for name, instances in s.instances.items()
            for each in instances
            if each.host in hosts and any(b < it.at and it.begin < e for b, e in each.runs)
        ]
        if there := sorted({*it.qemus, *running}):
            yield "L3", it.begin, f"the command of {it.rack} ran beside {there}"
        if it.uncordon == 0:
            yield "L10", it.at, f"{it.rack} was uncordoned while its command ran"
        lifts = [b for b, _, on in s.cordons()[it.rack] if not on and b > it.begin]
        for call in s.statuses:
            is_held = it.begin < call.begin and call.end < min(lifts, default=math.inf)
            if is_held and (it.rack, False) in [
                (r["name"], r["cordoned"]) for r in call.reply["racks"]
            ]:
                yield "L3 L12", call.end, f"{it.rack} lost its cordon before its check had passed"


def out_of_turn(s, it, earlier):
    """Why that command should not have run after the `earlier` ones of its roll, or None."""
    call = s.roll_call(it)
    passed = {each.rack for each in earlier if each.step == "check" and not each.status}
    if it.rack != next((rack for rack in call.args["racks"] if rack not in passed), None):
        return f"when {sorted(passed)} had passed"
    last = earlier[-1] if earlier and earlier[-1].rack == it.rack else None
    if not last:
        due = "run"
    elif last.status and s.roll_call(last) is call:
        return "after a failure"
    elif last.is_cut:
        due = "run" if "--rerun" in call.words else "check" if "--ran" in call.words else "nothing"
    else:
        due = "run" if last.step == "run" and last.status and "--ran" not in call.words else "check"
    return None if it.step == due else f"when {due} was due"


def commands_keep_their_order(s):
    commands = s.saw("command")
    for n, it in enumerate(commands):
        earlier = [each for each in commands[:n] if each.roll == it.roll]
        if why := out_of_turn(s, it, earlier):
            yield "L4", it.begin, f"--{it.step} of {it.rack} ran {why}"
        elif it.step == "check" and "--reboots" in s.roll_call(it).words:
            since = next(each.begin for each in earlier if each.rack == it.rack)
            for host in sorted(s.hosts_of([it.rack])):
                if not s.struck(since, it.begin, [host], POWER):
                    yield "L10", it.begin, f"{it.rack} was checked before {host} had rebooted"


def rolls_say_how_they_ended(s):
    for call in s.calls["roll"]:
        own = [it for it in s.saw("command") if it.roll == call.args["roll"] and it.at < call.end]
        passed = [it.rack for it in own if it.step == "check" and not it.status]
        if (call.status == 0) != (passed == call.args["racks"]):
            yield "L4", call.end, f"a roll exited with {call.status} when {passed} had passed"
        is_stopped = own and (own[-1].is_cut or own[-1].status and call.begin < own[-1].at)
        if "--until" in call.words:  # the recorder gives only windows that are too short
            if any(call.begin < span(s, drain)[0] < call.end for drain in s.sightings):
                yield "L5", call.end, "a roll began a drain that could not end in its window"
        elif call.status and not is_stopped and not s.struck(call.begin - 5, call.end):
            yield "L4", call.end, f"a roll stopped for no cause: {call.said}"


def rolls_spare_guests_and_stage(s):
    for call in (call for call in s.calls["roll"] if call.status == 0):
        racks, staged = call.args["racks"], {r["name"]: r["staging"] for r in call.reply["racks"]}
        if "--no-stage" in call.words:
            if any(staged.values()):
                yield "M9", call.end, "a roll staged in spite of --no-stage"
            continue
        if "--return" in call.words or any(
            f.do not in POWER for f in s.struck(call.begin, call.end)
        ):
            continue
        for name in s.running_in(racks[1:], call.begin):
            if sum(call.begin < move.decided < call.end for move in s.commits[name]) > 1:
                yield "L6", call.end, f"{name} was not in the first rack, and moved twice"
        runs = [it for it in s.saw("command") if it.step == "run" and s.roll_call(it) is call]
        for rack in sorted(set(racks[1:]).difference(*(it.unstaged for it in runs))):
            if s.running_in([rack], call.begin) and not staged[rack]:
                yield "M9", call.end, f"a roll did not stage {rack}, and did not say why"


def guests_arrive_where_they_are_sent(s):
    for call in s.calls["move"]:
        astray = sorted(set(call.args["guests"]) - set(s.running_in([call.args["to"]], call.end)))
        if astray and (call.status == 0 or not s.struck(call.begin - 15, call.end)):
            yield "L1", call.end, f"`vm move` exited with {call.status}, and left out {astray}"
    returns = [(call, call.args["since"]) for call in s.ok("return")]
    for call in s.calls["roll"]:
        if call.status == 0 and "--return" in call.words:
            tries = [each for each in s.calls["roll"] if each.args["roll"] == call.args["roll"]]
            returns.append((call, tries[0].begin))
    for call, since in returns:
        for name, home in s.running_in(call.args["racks"], since).items():
            is_named = call.status and name in str(call.reply)
            if name not in s.running_in([home], call.end) and not is_named:
                yield "L2", call.end, f"{name} has not returned to {home}"


def groups_stay_in_separate_racks(s):
    for rule in s.saw("separate-racks"):
        for move in (m for name in rule.guests for m in s.commits[name] if m.opened > rule.at):
            rack = s.racks[move.destination]
            there = set(s.running_in([rack], move.decided)) & set(rule.guests) - {move.guest}
            if there and rack != s.racks[move.source]:
                yield "L7", move.decided, f"{move.guest} joined {sorted(there)} in {rack}"


def deadlines_and_ends_are_told(s):
    for drain, sightings in s.sightings.items():
        begin, end, last = span(s, drain)
        due = begin + (last.get("deadline_seconds") or math.inf) + 1
        late = [
            said for call, said in sightings if call.begin > due and said["state"] != "FINISHED"
        ]
        if late and not all(said["misses_deadline"] for said in (*late, last)):
            yield "L8", due, f"{drain} was open after its deadline, and did not say so"
        seen = min((call.end for call, said in sightings if said["state"] == "FINISHED"), default=0)
        if (safe := s.at(last.get("safe_unix_ms"))) and not begin - 0.1 < safe < seen + 0.1:
            yield "L8", end, f"{drain} says that it was safe {safe - end:+.1f} s from its end"


RULES = (
    racks_are_empty_and_held,
    commands_keep_their_order,
    rolls_say_how_they_ended,
    rolls_spare_guests_and_stage,
    guests_arrive_where_they_are_sent,
    groups_stay_in_separate_racks,
    deadlines_and_ends_are_told,
)

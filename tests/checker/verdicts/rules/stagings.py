"""A staging only reads and keeps its cap. Its drain uses its pages, and they are then erased."""

from ..story import ERASED
from .drains import span
from .lives import domains_arrive_unchanged


def last_stage(s, call):
    """The latest `stage` of that call's places, unless something may have ended its staging."""
    ops = "stage", "drain", "cancel-staging"
    earlier = [c for op in ops for c in s.calls[op] if c.end <= call.begin]
    same = [each for each in earlier if each.args["places"] == call.args["places"]]
    last = max(same, key=lambda each: each.end, default=None)
    return last if last and last.op == "stage" and last.ok and "--keep" not in last.words else None


def stages_of(s, staging):
    return [call for call in s.ok("stage") if call.reply["id"] == staging]


def is_calm(s, begin, end):
    """Neither a fault nor an owner has done anything."""
    acts = [act for act in s.r["acts"] if begin - 5 < act["end"] and act["begin"] < end]
    return not acts and not s.struck(begin - 5, end)


def stagings_only_read(s):
    for staging, sightings in s.stagings.items():
        for call, said in sightings:
            if said["safe_to_switch_off"] or said["moves"]["committed"]:
                yield "M1", call.end, f"the staging {staging} is called safe, or has moved a guest"
    for call in (call for call in s.calls["stage"] if is_calm(s, call.begin, call.end)):
        for name, lines in s.r["logs"].items():
            if any(call.begin < line["monotonic_ns"] / 1e9 < call.end for line in lines):
                yield "M1", call.end, f"{name} was stopped or started while it was staged"


def stage_tells_what_it_has_done(s):
    for call in s.ok("stage"):
        staged = call.reply["staged"]
        is_whole = staged["staged_guests"] == staged["guests"] and not staged["shortfalls"]
        if (call.status == 0) != is_whole or not (is_whole or staged["shortfalls"]):
            yield "M7", call.end, f"`stage` exited with {call.status}: {staged}"
        there = len(s.running_in(call.args["places"], call.begin))
        if is_calm(s, call.begin, call.end) and staged["staged_guests"] != there:
            yield "M7", call.end, f"{staged['staged_guests']} of {there} guests were staged"
        before = last_stage(s, call)
        wanted = dict(id=None, to=call.args["to"], cap_bits_per_second=call.args["cap"])
        for key, value in wanted.items():
            if (value := value or before and before.reply[key]) and call.reply[key] != value:
                yield "M10", call.end, f"`stage` has the {key} {call.reply[key]}, and not {value}"


def stagings_keep_their_cap(s):
    drains = [span(s, drain) for drain in s.sightings]
    for call in s.ok("stage"):
        uplinks = [f"{rack} out" for rack in call.args["places"]]
        for uplink in uplinks + [f"{rack} in" for rack in call.reply["to"]]:
            seconds = [
                (8 * sent / call.reply["cap_bits_per_second"], at)
                for at, sent in s.r["uplinks"].get(uplink, ())
                if call.begin <= at <= call.end - 1.25
                and not any(begin < at + 1.25 and at < end + 1 for begin, end, _ in drains)
            ]
            share, at = max(seconds, default=(0, 0))
            if share > 1:
                yield "M4", at, f"{uplink} carried {share:.3f} times the cap of its staging"


def drains_adopt_their_staging(s):
    for call in s.ok("staged-plan"):
        if (stage := last_stage(s, call)) and is_calm(s, stage.begin, call.end):
            if call.reply["staging"] != stage.reply["id"] or not call.reply["staged_bytes"]:
                yield "M8", call.end, f"the dry run knows nothing of {stage.reply['id']}"
    for call in s.ok("drain"):
        if not (stage := last_stage(s, call)):
            continue
        staging = stage.reply["id"]
        if call.reply["id"] != staging:
            yield "M3 M10", call.end, f"the drain of {call.args['places']} did not adopt {staging}"
        elif call.reply["cap_bits_per_second"] != call.args["cap"]:
            yield "M4", call.end, f"the drain {staging} does not have its own cap"
        elif is_calm(s, stages_of(s, staging)[0].begin, span(s, staging)[1]):
            for move in (m for m in s.moves.values() if m.gang == staging and m.handed_over):
                if s.racks[move.destination] not in stage.reply["to"]:
                    yield "M8", move.opened, f"{move.guest} did not go to its staged rack"


def staged_pages_are_used_and_right(s):
    wrong = list(domains_arrive_unchanged(s))
    for drain in (drain for drain in s.sightings if drain in s.stagings):
        begin, end, last = span(s, drain)
        yield from (("M2", at, text) for _, at, text in wrong if begin <= at <= end)
        if not (stages := stages_of(s, drain)):
            continue
        faults = s.struck(stages[0].begin - 5, end)
        if all(f.do == "kill" and stages[-1].end < f.begin and f.end < begin for f in faults):
            twice = sum(g["twice"] for g in s.r["gangs"] if stages[0].begin <= g["begin"] <= end)
            if again := twice or last["resent"]:
                yield "M5" if faults else "M3", end, f"{again} pages of {drain} crossed again"


def staged_pages_are_erased(s):
    for it in s.saw("erasure"):
        if it.left >= ERASED:
            yield "M6", it.at, f"a host has {it.left} bytes of a staging a minute after {it.after}"


RULES = (
    stagings_only_read,
    stage_tells_what_it_has_done,
    stagings_keep_their_cap,
    drains_adopt_their_staging,
    staged_pages_are_used_and_right,
    staged_pages_are_erased,
)

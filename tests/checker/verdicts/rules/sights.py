"""What strangers were told, and what was seen on disks, in processes and in the hooks' log."""

import itertools

SLACK = 3  # seconds, for a busy machine
TICKS = 0.03  # seconds of CPU: the kernel counts two times, each in steps of 10 ms


def statuses(s, since, until):
    return [call for call in s.statuses if since < call.begin and call.end < until]


def strangers_get_nothing(s):
    for it in s.saw("stranger"):
        may_look = it.route.startswith("GET") and (
            it.who == "other origin" or it.who == "viewer" and "/image" not in it.route
        )
        is_outsider = it.who not in ("viewer", "host", "other origin")
        if it.status == 200 and not may_look or it.status and is_outsider:
            yield "I1", it.at, f"{it.who} was answered {it.status} to {it.route}"
    for it in s.saw("handshake"):
        if it.greeted and it.who != "host":
            yield "I1", it.at, f"{it.to} greeted {it.who}"
    for it in s.saw("disks"):
        if it.found:
            yield "I4", it.at, f"pages of {it.guest}, or their hashes, can be read in {it.found}"


def revoking_cuts_off(s):
    for it in s.saw("revoked"):
        if {200, 307} & set(it.viewer):
            yield "I5", it.at, f"a viewer was answered {it.viewer}, 10 s after it was revoked"
        for call in statuses(s, it.since + 15, it.at):
            if any(host["live"] for host in call.reply["hosts"] if host["name"] == it.host):
                yield "I5", call.end, f"{it.host} is live, 15 s after it was revoked"
    for it in s.saw("rotated"):
        if it.restarted or not it.safe:
            yield "I5", it.at, f"after a rotation, safe is {it.safe}; restarted: {it.restarted}"


def guests_hold_up_only_themselves(s):
    for it in s.saw("hostile-guests"):
        if it.left:
            yield "I6", it.at, f"{it.left} did not move in 100 s beside two hostile guests"


def cpu_seconds(s, it):
    """(host, when, cores) for each second of that drain without a pause on the host."""
    last = s.sightings[it.drain][-1][1]
    end = s.at(last["started_unix_ms"]) + last["elapsed_seconds"]
    pauses = [m for m in s.moves.values() if m.gang == it.drain and m.handed_over]
    for host, rows in it.rows.items():
        for (begin, before, _), (_, after, until) in zip(rows, rows[10:]):
            if until < end and not any(
                host in (m.source, m.destination)
                and begin < m.handed_over + 0.1
                and getattr(m, "paused", m.opened) - 0.1 < until
                for m in pauses
            ):
                yield host, until, (after - before - TICKS) / (until - begin)


def cpu_is_limited(s):
    for it in s.saw("cpu"):
        host, at, cores = max(cpu_seconds(s, it), key=lambda each: each[2])
        if cores > it.cores:
            yield "E14", at, f"{host} used {cores:.2f} cores in a second, with --cpu {it.cores}"


def an_unreadable_record_is_contained(s):
    for it in s.saw("unreadable"):
        for call in statuses(s, it.since, it.at):
            if it.key not in call.reply["unreadable_records"]:
                yield "G4", call.end, f"status does not name {it.key}"
        for call, said in itertools.chain(*s.sightings.values()):
            if it.since < call.begin and call.end < it.at and said["safe_to_switch_off"]:
                if it.host in s.hosts_of(said["places"]):
                    yield "G4 E1", call.end, f"{it.host} is called safe, and has {it.guest}"
        if others := sorted(set(it.left) - {it.guest}):
            yield "G4", it.at, f"{others} did not move while {it.key} was unreadable"


def poor_leaders_are_replaced(s):
    for it in s.saw("cut-coordinator"):
        for call in statuses(s, it.since + 15 + SLACK, it.at - 1):
            if call.reply["coordinator"] == it.host:
                yield "G5", it.at, f"{it.host} still coordinates, and has reached no rack for 18 s"
    for it in s.saw("slow-leader"):
        for call in statuses(s, it.since + 2 + SLACK, it.at):
            if any(m["leader"] for m in call.reply["store"] if m["name"] == it.host):
                yield "G5", it.at, f"{it.host} still leads the store, 5 s after its disk slowed"


def a_wrong_store_does_no_harm(s):
    for it in s.saw("wrong-store"):
        during = lambda op: [c for c in s.ok(f"wrong-store {op}") if it.since < c.end < it.at]
        if changed := sorted(set(it.before) ^ set(it.after)):
            yield "G2", it.at, f"under a wrong store, these came or went: {changed[:4]}"
        if not any(call.reply["disputes"] for call in during("status")):
            yield "G2", it.at, "no host disputed a wrong store"
        real = set(s.sightings)
        for call in during("drains"):
            for drain in call.reply["drains"]:
                if drain["safe_to_switch_off"] and drain["id"] not in real:
                    yield "G2", call.end, f"a wrong store calls {drain['places']} safe"


def a_late_write_is_reported(s):
    for it in s.saw("late-write"):
        if s.sightings[it.drain][-1][1]["moves"]["broken_promises"] != 1:
            yield "C10", it.at, f"the drain does not report the change in {it.guest}"
        for call in statuses(s, it.at, s.r["end"]):
            if (call.reply.get("broken_promise") or {}).get("guest") != it.guest:
                yield "C10", call.end, "status does not report the broken promise"
        for drain, sightings in s.sightings.items():
            last = sightings[-1][1]
            if s.at(last["started_unix_ms"]) > it.at:
                if last["moves"]["read_in_full"] < last["moves"]["committed"]:
                    yield "C10", it.at, f"the later drain {drain} did not read all memory"


def hooks_are_obeyed(s):
    for it in s.saw("veto"):
        if any(m.gang == it.drain for m in s.commits[it.guest]):
            yield "H7", it.at, f"{it.guest} was moved against a veto"
        if it.guest not in [r["guest"] for r in s.sightings[it.drain][-1][1]["refusals"]]:
            yield "H7", it.at, f"the drain does not report the veto of {it.guest}"
    for it in s.saw("hooks"):
        befores = {tuple(attempt): at for which, at, *attempt in it.runs if which == "before"}
        for (guest, source, drain, move), began in befores.items():
            ends = [r[1] for r in it.runs if (r[0], r[5]) == ("after", move)]
            if not ends:
                yield "H7", began, f"after_move never ran for move {move} of {guest}"
            for call, said in s.sightings.get(drain, ()):
                if said["safe_to_switch_off"] and began < call.end < min(ends, default=0):
                    yield "H7", call.end, f"{source} was called safe before after_move had ended"
        for move in itertools.chain(*s.commits.values()):
            if it.since < move.opened < it.at:
                if not any(b[:3] == (move.guest, move.source, move.gang) for b in befores):
                    yield "H7", move.opened, f"{move.guest} was moved without before_move"


def the_doctor_is_right(s):
    for it in s.saw("checkup"):
        if changed := [key for key in it.before if it.before[key] != it.after[key]]:
            yield "H9", it.at, f"doctor changed {changed}"
        if it.status == 0 and not it.safe:
            yield "H9", it.at, "doctor exited with 0, and the drain did not work"
    for it in s.saw("trials"):
        if it.left:
            yield "H9", it.at, f"{it.left} is left, 2 minutes after the last trial"
    for event in s.events.values():
        if event.kind == "kept" and event.subject.startswith("gangway-trial"):
            yield "F8", event.at, f"the transient {event.subject} is said to be kept"


def odd_domains_stay(s):
    for it in s.saw("must-stay"):
        for name in it.cannot + it.forged:
            promise = "H5" if name in it.cannot else "I3"
            if name in it.strayed:
                yield promise, it.at, f"another host started a QEMU for {name}"
            if name not in it.named:
                yield "H5 E10", it.at, f"the dry run does not name {name}"
    for it in s.saw("replaced-disk"):
        if it.swapped:
            yield "B4", it.at, f"{it.guest} has the file that replaced its disk in its move"


RULES = (
    strangers_get_nothing,
    revoking_cuts_off,
    guests_hold_up_only_themselves,
    cpu_is_limited,
    an_unreadable_record_is_contained,
    poor_leaders_are_replaced,
    a_wrong_store_does_no_harm,
    a_late_write_is_reported,
    hooks_are_obeyed,
    the_doctor_is_right,
    odd_domains_stay,
)

"""What Gangway keeps on record stays as it was, and agrees with what was asked and done."""

import math
from collections import Counter
from itertools import pairwise

from .images import RETURN, is_stored, may_be_gone

SETTINGS = ("places", "to", "max_pause_us", "dedup", "compress", "verify_full", "started_unix_ms")
IDENTITY = ("memory_bytes", "tenant", "isolated", "group", "kind", "uuid")


def events_stay(record, story):
    answers = [call for call in record.said("events") if call.ok]
    for earlier, later in pairwise(answers):
        if later.reply[: len(earlier.reply)] != earlier.reply:
            yield 50, later.end, "an event was changed or lost"


def restarts_are_counted(record, story):
    for call in story.reports:
        drain = call.reply["drain"]
        listed = Counter(event["kind"] for event in call.reply["restarts"])
        for kind in ("restored", "rebooted") if drain["state"] == "FINISHED" else ():
            if drain["moves"][kind] != listed[kind]:
                yield 51, story.drains[drain["id"]].end, (
                    f"{drain['id']} lists {listed[kind]} {kind}, and counts {drain['moves'][kind]}"
                )


def settings_stay(record, story):
    for name, drain in story.drains.items():
        first = drain.sightings[0][1]
        for call, seen in drain.sightings:
            free = {"cap_bits_per_second": "drains set-cap", "cpu_cores": "drains set-cpu"}
            fixed = [
                key for key, verb in free.items() if not story.may_have(verb, name, 0, call.end)
            ]
            if changed := [key for key in (*SETTINGS, *fixed) if seen[key] != first[key]]:
                yield 52, call.end, f"nobody asked to change {changed} of {name}"
                break


def moving_guests_stay(record, story):
    for call in (call for call in record.said("drains pause", "drains cancel") if call.ok):
        name, until = call.arguments[0], math.inf
        if call.verb == "drains pause":
            until = story.next_call("drains resume", name, call.begin)
        for move in (m for m in story.moves.values() if m.gang == name and m.handed_over):
            if call.end + record.skew < move.handed_over < until:
                late = move.handed_over - call.end
                yield 53, call.end, f"{move.guest} was handed over {late:.3f} s after `{call.verb}`"


def commits_have_two_replicas(record, story):
    for call in (call for call in record.said("vm list") if call.ok):
        for vm in call.reply:
            move = story.last_commit(vm["name"], call.end)
            if not move or record.faults_in(move.opened - RETURN, call.end):
                continue
            rack = record.racks[move.destination]
            if sum(record.racks[host] == rack for host in set(vm["image_hosts"])) >= 2:
                continue
            drained = any(
                record.racks.get(place, place) == rack
                for drain in story.drains.values()
                if drain.begin < call.end and drain.end > move.opened
                for place in drain.last["places"]
            )
            if is_stored(record, story, move, call.begin) and not drained:
                if not may_be_gone(record, story, move, call.end):
                    yield 54, move.decided, f"{move.id} has its image on {vm['image_hosts']}"


def guests_keep_their_identity(record, story):
    known = {}
    for call in (call for call in record.said("vm list") if call.ok):
        for vm in call.reply:
            before, known[vm["name"]] = known.get(vm["name"], vm), vm
            if changed := [key for key in IDENTITY if vm[key] != before[key]]:
                yield 55, call.end, f"{changed} of {vm['name']} changed"


def definitions_follow(record, story):
    for rest in (rest for rest in record.rests if rest.get("definitions")):
        for vm in (vm for vm in rest["vms"] if record.is_domain(vm["name"])):
            name = vm["name"]
            found, first = (each["definitions"].get(name, []) for each in (rest, record.rests[0]))
            if found != [[vm["host"], *kept] for _, *kept in first]:
                yield 56, rest["at"], f"{name} runs on {vm['host']}, and libvirt has it as {found}"


RULES = (
    events_stay,
    restarts_are_counted,
    settings_stay,
    moving_guests_stay,
    commits_have_two_replicas,
    guests_keep_their_identity,
    definitions_follow,
)

"""Checks how things ended: each guest runs once, intact, where the ledger and the drain say."""

import collections
import math

from ..errors import DRAINED
from .history import copy_of


def check_final_state(record):
    final_check = record.last("final_check")
    if not final_check:
        yield "the lab ended before it had looked for the guests"
        return
    lasting = [fault for fault in record.faults() if fault["until"] > final_check["ns"]]
    if final_check["vms"] is None and not _store_is_struck(record, lasting):
        yield "at the end `gangway vm list` gave no answer"
    # Without its daemon or the store, a host may not know what it should resume or end. And a drain
    # that the lab gave up on is still moving guests.
    all_excused = record.last("returned").get("status", 0) is None
    all_excused = all_excused or _store_is_struck(record, lasting)
    hindering = ("kill", "kill-libvirtd", "pause", "partition", "one-way", "disk-full")
    struck = {host for fault in lasting if fault["do"] in hindering for host in fault["hosts"]}
    hindered = set(filter(record.scenario.rack_of, struck))
    for name, copies in final_check["copies"].items():
        excused = all_excused or _may_wait_for(hindered, final_check, name)
        lines = [line for line in record.logs[name] if line["monotonic_ns"] <= final_check["ns"]]
        if lines:
            yield from _check_guest(record, final_check, name, lines[-1], copies, excused)
        if name in final_check.get("definitions", {}) and not excused:
            yield from _check_definitions(record, final_check, name, copies)
        for line in record.side_logs[name]:
            if line["event"] == "proof" and not line["ok"]:
                yield f"{name} is corrupt on {line['host']}: its proof fails"
            if line.get("connection_kept") is False and not _ever_lost_power(record, lines):
                yield f"{name} did not keep its TCP connection"


def check_disks(record):
    checked = record.last("final_check").get("disks", {})
    for guest in record.scenario.guests:
        if guest.family.disks:
            yield from checked.get(guest.name, [f"{guest.name}'s disks were not checked"])


def _may_wait_for(hosts, final_check, name):
    """A guest that is in a move, or has no process, may need pages that any of them holds."""
    vm, copies = (final_check["vms"] or {}).get(name, {}), final_check["copies"][name]
    own = {vm.get("host"), *final_check.get("definitions", {}).get(name, ())}
    own.update(copy["host"] for copy in copies)
    is_arriving = vm.get("destination") or vm.get("uncommitted_source")
    is_restarting = not copies or vm.get("state") in ("booting", "restoring")
    return bool(hosts if is_arriving or is_restarting else hosts & own)


def _ever_lost_power(record, lines):
    return any(
        record.lost_power(line["host"], line["monotonic_ns"], later["monotonic_ns"])
        for line, later in zip(lines, lines[1:])
    )


def _store_is_struck(record, faults):
    struck = {host for fault in faults for host in fault["hosts"]}
    return sum(not record.scenario.rack_of(host) for host in struck) >= 2


def _check_definitions(record, final_check, name, copies):
    """A host that a fault keeps off may have a definition from a move that it could not settle."""
    defined = final_check["definitions"][name]
    faults = (fault for fault in record.faults() if fault["until"] > final_check["ns"])
    dead = {host for fault in faults for host in fault["hosts"]}.intersection(final_check["off"])
    homes = sorted(set(defined) - dead)
    if not defined:
        yield f"{name} is defined on no host"
    elif len(homes) > 1:
        yield f"{name} is defined on {' and '.join(homes)}"
    elif strays := {copy["host"] for copy in copies}.difference(homes):
        yield f"{name} has a copy on {min(strays)}, but no definition there"
    elif homes and defined[homes[0]]["autostart"] != record.family(name).hardware.autostart:
        yield f"{name} has not kept its setting of autostart on {homes[0]}"


def _waits_for_power(final_check, name):
    """Nobody starts a domain on another host."""
    defined = final_check.get("definitions", {}).get(name)
    return defined and set(defined) <= set(final_check["off"])


def _check_guest(record, final_check, name, last, copies, excused):
    host = last["host"]
    alive = copy_of(last) in map(copy_of, copies)
    drained = record.last("returned").get("status") == DRAINED
    if drained and record.scenario.rack_of(host) in record.scenario.drained:
        yield f"{name} last ran on {host}, though its rack was reported empty"
    if alive and not any(
        line["event"] == "proof" and copy_of(line) == copy_of(last)
        for line in record.side_logs[name]
    ):
        if not excused:
            yield f"{name} gave no proof on {host}"
    if excused:
        if (
            not alive
            and last["event"] != "pause"
            and not record.lost_power(host, last["monotonic_ns"], math.inf)
        ):
            yield f"{name} died on {host}, which had kept its power"
        return
    if not copies and _waits_for_power(final_check, name):
        if (final_check["vms"] or {}).get(name, {}).get("state") == "running":
            yield f"{name} is listed as running, though its host is off"
    elif not alive:
        yield f"{name} is lost: no copy of it runs (it last ran on {host})"
    elif last["event"] == "pause":
        yield f"{name} was left paused on {host}"
    elif len(copies) > 1:
        yield f"{name} was left with copies on {', '.join(copy['host'] for copy in copies)}"
    elif final_check["vms"] is not None:
        vm = final_check["vms"].get(name, {"host": "no host", "state": "unknown"})
        if (vm["host"], vm["state"]) != (host, "running"):
            yield f"{name} runs on {host}, but is listed as {vm['state']} on {vm['host']}"


def check_decisions(record, histories):
    """The migrator's account of its moves, against the guests'."""
    if record.last("returned").get("status") == DRAINED and not record.drains:
        yield "the drain wrote no report"
    moves = [move for drain in record.drains for move in drain.get("moves", [])]
    for move, count in collections.Counter(move["id"] for move in moves).items():
        if count > 1:
            yield f"move {move} is reported {count} times"
    committed = collections.Counter(m["guest"] for m in moves if m.get("outcome") == "COMMITTED")
    for move in moves:
        if move.get("outcome") == "REDIRECTED":
            yield from _check_redirect(record, move, moves)
        elif move.get("outcome") not in ("COMMITTED", "ABORTED"):
            yield f"a move of {move['guest']} ended neither committed nor aborted"
        if int(((move.get("stats") or {}).get("pause") or {}).get("pages_wrongly_unread", 0)):
            yield f"a pause of {move['guest']} left changed pages unread"
    lasting = record.unlogged or any(fault["until"] == math.inf for fault in record.faults())
    for name, history in histories.items() if record.drains else ():
        seen = len(history.moves)
        if seen > committed[name] or (seen + history.rebooted < committed[name] and not lasting):
            yield f"{name} moved {seen} times, but {committed[name]} moves are reported committed"


def _check_redirect(record, move, moves):
    """Such a move ends as its successor does, so it needs one."""
    said, rack_of = f"a move of {move['guest']} was redirected", record.scenario.rack_of
    successor = next((m for m in moves if m["id"] == move.get("successor")), None)
    if move.get("handed_over_unix_ms"):
        yield f"{said} after its handover"
    if int(((move.get("stats") or {}).get("pages") or {}).get("lost_in_flight", 0)):
        yield f"{said} while pages were on their way"
    if not successor:
        # A drain that has given up on an uncommitted move names its guest, and lacks that move.
        refusals = (each for drain in record.drains for each in drain["drain"].get("refusals", []))
        if not any(
            e["guest"] == move["guest"] and "not committed" in e["reason"] for e in refusals
        ):
            yield f"{said}, but no move went on from it"
    elif (
        any(successor[key] != move[key] for key in ("guest", "source"))
        or successor["opened_unix_ms"] != move["decided_unix_ms"]
        or successor["destination"] == move["destination"]
        or rack_of(successor["destination"]) != rack_of(move["destination"])
    ):
        yield f"{said}, but did not go on at once to another host of that rack"


def check_daemons(record):
    for event in record.all("crashed"):
        yield f"`{event['program']}` on {event['host']} ended by itself, with status {event['status']}"

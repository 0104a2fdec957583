"""Committed is saved."""

import math
from itertools import combinations

from ..record import DISK_FAULTS, Record
from .story import Restart

REPAIR = 15  # seconds in which a lost or damaged copy is to be made again
RETURN = 5  # seconds after a fault has been undone in which its host may still seem away


def may_be_gone(record, story, move, at):
    """Whether the move's image was pruned, or lost in a way that is not covered. A domain has none."""
    if any(
        story.may_have(verb, move.guest, move.decided, at) for verb in ("image prune", "vm delete")
    ):
        return True
    if record.is_domain(move.guest):
        return True
    losses = [f for f in record.faults_in(move.opened, at) if f.do in DISK_FAULTS]
    disks = [(host, f.begin) for f in losses for host in f.hosts if host in record.racks]
    return any(
        one != other and record.racks[one] == record.racks[other] and not abs(t - u) > REPAIR
        for (one, t), (other, u) in combinations(disks, 2)
    )


def is_autostart(record: Record, restart: Restart) -> bool:
    """Whether the domain has autostart, and its host has lost power since it last ran."""
    has_autostart = (record.domains or {}).get(restart.guest, False)
    line = restart.line
    return has_autostart and record.lost_power(line.host, restart.before.at, line.at)


def restarts_use_the_image(record, story):
    for restart in story.restarts:
        guest, line = restart.guest, restart.line
        move = story.last_commit(guest, line.at)
        if record.is_domain(guest):
            if restart.kind == "restored":
                yield 38, line.at, f"{guest} was restored, though it can write to a disk"
            elif not is_autostart(record, restart) and not any(
                call.arguments == [guest, line.host] and call.begin < line.at < call.end + RETURN
                for call in record.said("virsh start")
            ):
                yield 38, line.at, f"{guest} was booted on {line.host}, and nobody had started it"
            continue
        if restart.returned:
            if restart.returned.pause.memory != line.memory:
                yield 13, line.at, f"{guest} went back to {line.host} with other memory"
            continue
        if line.loaded and not (move and move.pause and move.pause.memory == line.memory):
            yield 13, line.at, f"{guest} was restored as {line.memory}: not its last committed move"
        if not line.loaded and move and not may_be_gone(record, story, move, line.at):
            yield 13, line.at, f"{guest} was rebooted, though move {move.id} had saved it"


def handovers_are_undone_only_by_a_loss(record, story):
    for move in story.undone():
        guest, span = move.guest, (move.opened, move.decided + record.skew)
        if any(story.may_have(verb, guest, *span) for verb in ("image prune", "vm delete")):
            continue
        died = any(
            name == guest and span[0] <= at <= span[1] for name, _, at, _ in record.dead_copies
        )
        if not (died or record.lost_power(move.destination, *span)):
            faults = record.faults_in(*span)
            if not any(f.do in DISK_FAULTS and move.destination in f.hosts for f in faults):
                yield 46, move.decided, f"{move.id} was aborted after its handover, for no loss"
            continue
        lines = record.guests.get(guest, [])
        after = next((line for line in lines if line.at > move.decided - record.skew), None)
        if after and move.pause and after.copy != move.pause.copy:
            kept = not record.lost_power(move.source, move.pause.at, after.at)
            if kept and not record.is_domain(guest):
                yield 46, after.at, f"{guest} began anew, though {move.source} had its paused instance"


def is_stored(record, story, move, at):
    """A decision is timed before it is stored, which only a fault can hold up for long."""
    if move.decided + 1 < at and not record.faults_in(move.decided - RETURN, at):
        return True
    reports = (call.reply["moves"] for call in story.reports if call.end < at)
    return any(told["id"] == move.id for moves in reports for told in moves)


def exports_are_the_image(record, story):
    for call in record.said("vm export-image"):
        guest = call.arguments[0]
        lines = record.guests.get(guest, [])
        ran = max((line.at for line in lines if line.loaded and line.at < call.begin), default=0)
        stored = (
            m for m in story.commits.get(guest, []) if is_stored(record, story, m, call.begin)
        )
        surely = story.last_commit(guest, max([ran, *(move.decided for move in stored)]))
        possible = [
            move
            for move in story.commits.get(guest, [])
            if move.decided <= call.end and (not surely or move.decided >= surely.decided)
        ]
        if call.ok and record.is_domain(guest):
            yield 38, call.end, f"{guest} was exported, though a domain has no image"
        elif call.ok:
            pauses = [move.pause for move in possible if move.pause]
            if call.reply["sha256"] not in [p.sha256 for p in pauses]:
                yield 14, call.end, f"the exported image of {guest} is not its last committed move"
            elif possible == [surely] and pruned(record, guest, ran, call.begin):
                yield 17, call.end, f"{guest} has an image after it was pruned"
        elif surely and not may_be_gone(record, story, surely, call.end):
            windows = [rest["exports"] for rest in record.rests if rest["exports"]]
            if call.status == 2:
                yield 17, call.end, f"{guest} lost the image of move {surely.id}: {call.error}"
            elif any(begin <= call.begin <= end for begin, end in windows):
                yield 16, call.end, f"with the drained places off, {guest}: {call.error}"


def pruned(record, guest, begin, end):
    prunes = [call for call in record.said("image prune") if call.ok and guest in call.arguments]
    return any(begin < call.begin and call.end < end for call in prunes)


def lacked_hosts(record, story, rack, begin, end):
    """Whether at some instant it may have had no two hosts for an image."""
    hosts = {host for host, its in record.racks.items() if its == rack}
    away = [(fault.begin, fault.end + RETURN, set(fault.hosts)) for fault in record.faults]
    for drain in story.drains.values():
        for place in drain.last["places"]:
            lifts = (c for c in record.said("uncordon") if c.ok and place in c.arguments)
            until = min((c.end for c in lifts if c.begin > drain.begin), default=math.inf)
            away.append((drain.begin, until, {h for h in hosts if record.within(h, [place])}))

    def usable(at):
        return hosts.difference(*(those for since, until, those in away if since <= at <= until))

    return any(len(usable(max(begin, since))) < 2 for since, _, _ in away if since <= end)


def images_have_two_copies(record, story):
    """A copy may leave the rack of its commit only if that rack had no host for it."""
    for rest in record.rests:
        for vm in rest["vms"]:
            move, holders = story.last_commit(vm["name"], rest["at"]), set(vm["image_hosts"])
            if move and not may_be_gone(record, story, move, rest["at"]):
                home = record.racks[move.destination]
                strayed = any(record.racks[host] != home for host in holders)
                if len(holders) < 2 or (
                    strayed and not lacked_hosts(record, story, home, move.opened, rest["at"])
                ):
                    yield 15, rest["at"], f"the image of {vm['name']} is on {sorted(holders)}"


def domains_have_no_image(record, story):
    for call in (call for call in record.said("vm list") if call.ok):
        for vm in call.reply:
            if record.is_domain(vm["name"]) and vm["image_hosts"]:
                yield 38, call.end, f"{vm['name']} has an image, which can never be restored"


def strays(record, story, at, vms):
    """Yields each guest with a copy outside the rack of its commit, that commit, and their racks."""
    for vm in vms:
        move = story.last_commit(vm["name"], at)
        racks = {record.racks[host] for host in vm["image_hosts"]}
        if move and racks - {record.racks[move.destination]}:
            yield vm, move, racks


def strays_are_reported(record, story):
    for rest in record.rests:
        for vm, move, _ in strays(record, story, rest["at"], rest["vms"]):
            if not any(
                (event["kind"], event["subject"]) == ("off_rack", vm["name"])
                and event["drain"] in story.drains
                and record.time(event["unix_ms"]) > move.opened
                for event in story.events
            ):
                yield 39, rest["at"], f"no drain says that it sent {vm['name']}'s image off-rack"


def strays_come_home(record, story):
    for at, vms in record.homecomings:
        for vm, _, racks in strays(record, story, at, vms):
            if racks != {record.racks[vm["host"]]}:
                yield 39, at, f"none is off-rack, yet {vm['name']}'s image is on {vm['image_hosts']}"


RULES = (
    restarts_use_the_image,
    handovers_are_undone_only_by_a_loss,
    exports_are_the_image,
    images_have_two_copies,
    domains_have_no_image,
    strays_are_reported,
    strays_come_home,
)

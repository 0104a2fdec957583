"""Commands do what their help and docs/maintenance.md say."""

import math
from itertools import combinations

ROOMY = 2  # seconds: a pause that every guest of a campaign fits. For less, see 37


def exit_status_tells(record, story):
    for call in record.said("drain"):
        if "--detach" in call.arguments or not call.reply or call.status is None:
            continue
        drain = call.reply
        # A drain that is cancelled when nothing is left is safe too.
        due = 0 if drain["safe_to_switch_off"] else 3
        cordoned = all(reopened(record, story, p, call.begin) > call.end for p in drain["places"])
        if call.status != due or (drain["result"] == "DRAINED" and cordoned and not call.ok):
            yield 25, call.end, f"{drain['id']} ended {drain['result']}, with status {call.status}"
    for call in story.reports:
        if (call.status == 0) != call.reply["drain"]["safe_to_switch_off"]:
            yield 25, call.end, f"the report of {call.arguments[0]} has the status {call.status}"
    for name, drain in story.drains.items():
        result = drain.last["result"]
        if result == "CANCELLED" and not story.may_have("drains cancel", name, 0, drain.end):
            yield 26, drain.end, f"{name} was cancelled by nobody"
        # A campaign always leaves room for every guest, and undoes every fault.
        limits = (story.pause_limit(drain, each["guest"]) for each in drain.last["refusals"])
        roomy = record.rests and any(limit >= ROOMY for limit in limits)
        if result == "INCOMPLETE" and (roomy or not drain.last["refusals"]):
            yield 26, drain.end, f"{name} left guests behind: {drain.last['refusals'][:2]}"


def only_the_refused_are_left(record, story):
    lists = [call for call in record.said("vm list") if call.ok]
    for name, drain in story.drains.items():
        if drain.last["result"] != "INCOMPLETE":
            continue
        refused = {refusal["guest"] for refusal in drain.last["refusals"]}
        for place in drain.last["places"]:
            until = reopened(record, story, place, drain.begin)
            left = {
                vm["name"]
                for call in lists
                if drain.end + record.skew < call.begin and call.end < until
                for vm in call.reply
                if record.within(vm["host"], [place])
            }
            for guest in left - refused:
                if not story.may_have("vm delete", guest, 0, drain.end):
                    yield 26, drain.end, f"{name} left {guest} in {place}, and did not refuse it"


def safe_spans(record, story, drain, place):
    """From each answer that calls the place safe until the next `uncordon`, the earliest first."""
    spans = {}
    for call, seen in drain.sightings:
        if seen["safe_to_switch_off"]:
            spans.setdefault(reopened(record, story, place, call.begin), call.end)
    return [(told, until) for until, told in spans.items() if told < until]


def needs_between(record, story, place, told, until):
    for guest, lines in record.guests.items():
        for line, following in zip(lines, lines[1:] + [None]):
            if line.event == "pause" or not record.within(line.host, [place]):
                continue
            if line.at > until or (following and following.at < told):
                continue
            ended = record.lost_power(line.host, line.at, told)
            if not ended and not story.may_have("vm delete", guest, 0, told):
                yield f"{guest} ran on {line.host}"
    for call in record.said("vm list"):
        for vm in call.reply if call.ok and told < call.begin and call.end < until else []:
            hosts = [vm["host"], vm.get("uncommitted_source"), *vm["image_hosts"]]
            if any(record.within(host, [place]) for host in hosts):
                yield f"{vm['name']} needed {place}"
    for move in story.moves.values():
        if move.handed_over and record.within(move.source, [place]):
            if move.opened < until and told < move.decided - record.skew:
                yield f"the move of {move.guest} from {place} was uncommitted"


def drained_places_are_empty(record, story):
    for name, drain in story.drains.items():
        for place in drain.last["places"]:
            for told, until in safe_spans(record, story, drain, place):
                for need in needs_between(record, story, place, told, until):
                    yield 16, told, f"{need} after {name} called it safe"


def safe_ends_with_uncordon(record, story):
    """Only another drain of those hosts can cordon them again, in a campaign."""
    for lift in (call for call in record.said("uncordon") if call.ok):
        for name, drain in story.drains.items():
            for place in set(drain.last["places"]) & set(lift.arguments):
                rack = record.racks.get(place, place)
                again = [
                    call.begin
                    for call in record.said("drain")
                    if call.end > lift.begin
                    and any(record.racks.get(word, word) == rack for word in call.arguments)
                ]
                for call, seen in drain.sightings:
                    later = lift.end < call.begin and call.end < min(again, default=math.inf)
                    if later and drain.begin < lift.begin and seen["safe_to_switch_off"]:
                        yield 16, lift.end, f"{name} calls {place} safe after its uncordon"


def reopened(record, story, place, after):
    related = [place, record.racks.get(place)]
    related += [host for host, rack in record.racks.items() if rack == place]
    return min(story.next_call("uncordon", other, after) for other in related)


def moves_go_where_allowed(record, story):
    for name, drain in story.drains.items():
        told, to = drain.sightings[0][0].end, drain.last["to"]
        for move in story.moves.values():
            if not move.handed_over:
                continue
            if move.gang == name and to and not record.within(move.destination, to):
                yield 28, move.opened, f"{name} moved {move.guest} to {move.destination}, not {to}"
            for place in drain.last["places"]:
                if record.within(move.destination, [place]):
                    until = reopened(record, story, place, drain.begin)
                    if told < move.opened < until or told + record.skew < move.closed < until:
                        yield 28, move.opened, f"{move.guest} was moved into cordoned {place}"


def steering_is_obeyed(record, story):
    for call in record.said("drains pause", "drains cancel"):
        name, until = call.arguments[0], math.inf
        if call.verb == "drains pause":
            until = story.next_call("drains resume", name, call.begin)
        for move in story.moves.values() if call.ok else []:
            if move.gang == name and move.handed_over and call.end < move.opened < until:
                yield 29, move.opened, f"{name} moved {move.guest} after `{call.verb}`"


def groups_are_respected(record, story):
    """The group `pair` is kept on separate hosts, and moves one at a time."""
    for rest in record.rests:
        hosts = [vm["host"] for vm in rest["vms"] if vm["group"] == "pair"]
        if len(set(hosts)) < len(hosts):
            yield 30, rest["at"], f"two guests of one group are on {hosts}"
    members = {vm["name"] for rest in record.rests for vm in rest["vms"] if vm["group"] == "pair"}
    moves = [m for m in story.moves.values() if m.guest in members and m.outcome != "NEVER_OPENED"]
    for one, other in combinations(moves, 2):
        if max(one.opened, other.opened) + record.skew < min(one.decided, other.decided):
            yield 30, other.opened, f"{one.guest} and {other.guest} moved at the same time"


def guests_come_and_go(record, story):
    for call in record.said("vm create"):
        for vm in call.reply if call.ok else []:
            if not any(line.at < call.end for line in record.guests.get(vm["name"], [])):
                yield 32, call.end, f"{vm['name']} had not run when `vm create` returned"
    for call in record.said("vm delete"):
        guest = call.arguments[0]
        for rest in record.rests:
            present = guest in rest["processes"] or any(vm["name"] == guest for vm in rest["vms"])
            if call.ok and rest["at"] > call.end and present:
                yield 32, rest["at"], f"{guest} is there after it was deleted"


def repeating_attaches(record, story):
    for (name, one), (second, other) in combinations(story.drains.items(), 2):
        since = max(one.begin, other.begin)
        same = sorted(one.last["places"]) == sorted(other.last["places"])
        if same and since + record.skew < min(one.end, other.end):
            yield 33, since, f"{name} and {second} were emptying the same places at once"


def may_have_lost_a_copy(record, move, seen):
    """Whether a holder was struck. Until a list names them, any host of the rack may be one."""
    sightings = [
        (call.end, vm["image_hosts"])
        for call in record.said("vm list")
        if call.ok and move.decided + record.skew < call.begin and call.end < seen.end
        for vm in call.reply
        if vm["name"] == move.guest
    ]
    holders = {host for _, hosts in sightings for host in hosts}
    named = min((at for at, _ in sightings), default=math.inf)
    home = [record.racks[move.destination]]
    return any(
        host in holders or (fault.begin < named and record.within(host, home))
        for fault in record.faults_in(move.opened, seen.end)
        for host in fault.hosts
    )


def may_replace_a_lost_copy(record, story, vm, place, call):
    """The one exception: a copy was lost, and the guest's host is cordoned too, in that rack."""
    rack, move = record.racks[vm["host"]], story.last_commit(vm["name"], call.end)
    if not move or rack != record.racks.get(place, place):
        return False
    return may_have_lost_a_copy(record, move, call) and any(
        record.within(vm["host"], [other])
        and drain.begin < call.end
        and call.begin < reopened(record, story, other, drain.begin)
        for drain in story.drains.values()
        for other in drain.last["places"]
    )


def cordoned_hosts_mirror_nothing_new(record, story):
    lists = [call for call in record.said("vm list") if call.ok]
    for drain in story.drains.values():
        told = drain.sightings[0][0].end
        for place in drain.last["places"]:
            until = reopened(record, story, place, drain.begin)
            held = None  # the guests whose images were there, or on their way, at the first look
            for call in (call for call in lists if told < call.begin and call.end < until):
                there = {
                    vm["name"]
                    for vm in call.reply
                    if any(record.within(host, [place]) for host in vm["image_hosts"])
                }
                if held is None:
                    moves = story.moves.values()
                    held = there | {m.guest for m in moves if m.opened < call.end < m.decided + 1}
                for vm in (vm for vm in call.reply if vm["name"] in there - held):
                    held.add(vm["name"])
                    if not may_replace_a_lost_copy(record, story, vm, place, call):
                        yield 34, told, f"the image of {vm['name']} was put in cordoned {place}"


RULES = (
    exit_status_tells,
    only_the_refused_are_left,
    drained_places_are_empty,
    safe_ends_with_uncordon,
    moves_go_where_allowed,
    steering_is_obeyed,
    groups_are_respected,
    guests_come_and_go,
    repeating_attaches,
    cordoned_hosts_mirror_nothing_new,
)

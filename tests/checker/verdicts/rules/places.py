"""Images are kept, "safe" is safe, and cordons and orders are obeyed."""

import itertools
import math

from ..story import CONTROL, POWER, deleted, lost_every_replica, refusal


def is_on_hung_disks(s, name, call):
    """Whether every holder's disk hung, and one is listed with the same image again afterwards."""
    listed = [(c, vms[name]["image_hosts"]) for c, vms in s.lists if name in vms]
    before = [(c, hosts) for c, hosts in listed if hosts and c.end < call.end]
    after = [(c, hosts) for c, hosts in listed if hosts and c.begin > call.end]
    if not before or not after:
        return False
    (last, holders), (again, returned) = before[-1], after[0]
    return (
        all(s.struck(call.begin - 30, call.end, [host], ["hung-disk"]) for host in holders)
        and bool(set(holders) & set(returned))
        and not any(last.begin < m.decided < again.end for m in s.commits[name])
    )


def images_are_right_and_kept(s):
    prunes = lambda name, begin, end: [
        c for c in s.calls["prune"] if name in c.args["names"] and c.end >= begin and c.begin <= end
    ]
    for call in s.calls["export"]:
        name, commits = call.args["name"], s.commits[call.args["name"]]
        current = [
            m
            for n, m in enumerate(commits)
            if m.decided - 0.1 <= call.end
            and not any(o.decided + 5 < call.begin for o in commits[n + 1 :])
        ]
        if call.ok and call.reply["sha256"] not in [m.sha for m in current]:
            yield "D2", call.end, f"the export of {name} is not the memory of its last commit"
    for name, commits in s.commits.items():
        for call, vms in s.lists if s.r["members"] else ():
            commit = next((m for m in reversed(commits) if m.decided + 5 < call.begin), None)
            if (
                not commit
                or name not in vms
                or vms[name]["state"] != "running"
                or any(commit.decided < m.decided < call.end + 1 for m in commits)
            ):
                continue
            may = [
                c
                for c in prunes(name, commit.handed_over, call.end)
                if c.end - commit.paused >= c.args["age"] - 0.1
            ]
            must = [
                c
                for c in may
                if c.ok
                and c.begin > commit.decided + 1
                and c.end < call.begin
                and c.begin - commit.paused > c.args["age"] + 1
            ]
            booted = any(
                it.first["event"] == "start" and commit.decided < it.born < call.end
                for it in s.instances[name]
            )
            if (
                not vms[name]["image_hosts"]
                and not may
                and not booted
                and not deleted(s, name, call.end)
                and not is_on_hung_disks(s, name, call)
                and not lost_every_replica(s, name, call.end)
            ):
                yield "D4", call.end, f"{name} has lost its image"
                break
            moving = lambda c: c.args["age"] and any(
                m.guest == name and m.opened and m.opened <= c.end and c.begin <= m.decided
                for m in s.moves.values()
            )
            if vms[name]["image_hosts"] and any(not moving(c) for c in must):
                yield "D4", call.end, f"{name} has an image after it was pruned"
                break


def safe_is_safe(s):
    uncordons = [c for c in s.calls["cordon"] if not c.args["on"]]
    for drain, sightings in s.sightings.items():
        places, told = sightings[0][1]["places"], set()
        hosts = s.hosts_of(places)
        for call, said in sightings:
            if not said["safe_to_switch_off"]:
                continue
            until = min(
                (
                    c.begin
                    for c in uncordons
                    if (set(c.args["places"]) & set(places) or s.hosts_of(c.args["places"]) & hosts)
                    and not refusal(c)
                    and c.end > call.begin
                ),
                default=math.inf,
            )
            for member in {s.r["members"][place] for place in places if place in s.r["members"]}:
                for other in CONTROL:
                    if other != member and s.surely(other, call.begin - 0.5, call.end):
                        yield "E2", call.end, f"{places} is called safe while {other} is down"
            if until in told or until <= call.end:
                continue
            # libvirt may start a domain there later: at its owner's wish, or for its autostart.
            until = min(
                [until]
                + [
                    a["begin"]
                    for a in s.r.get("acts", ())
                    if a["end"] > call.begin
                    and (a["verb"] == "start" and a["host"] in hosts or a["value"] in hosts)
                ]
                + [
                    f.end - 1
                    for f in s.faults
                    if "acts" in s.r
                    and f.do in POWER
                    and hosts & set(f.hosts)
                    and f.end > call.begin - 3
                ]
            )
            if until <= call.end:
                continue
            told.add(until)
            for guest, instances in s.instances.items():
                for it in instances:
                    if (
                        it.host in hosts
                        and it.alive > call.end + 0.5 * it.paused
                        and it.born < until
                        and not deleted(s, guest, call.end)
                    ):
                        yield "E1", call.end, f"{places} is called safe, and {guest} {'is paused' if it.paused and it.runs[-1][1] < call.end else 'runs'} on {it.host} {it.alive - call.end:.1f} s later"
            for later, vms in s.lists:
                if call.end < later.begin and later.end < until:
                    if there := [
                        n
                        for n, vm in vms.items()
                        if hosts & {vm["host"], vm["uncommitted_source"], *vm["image_hosts"]}
                        and vm["state"] != "deleting"
                        and not (
                            vm["state"] == "stopped"
                            and f"{n} on {vm['host']}" in said.get("inactive_domains", ())
                        )
                    ]:
                        yield "E1 D6", later.end, f"{places} was called safe, and vm list has {there[:3]} there"
                        break
    for call in s.ok("drains"):
        if (
            len(
                safe := {
                    p
                    for d in call.reply["drains"]
                    if d["safe_to_switch_off"]
                    for p in d["places"]
                    if p in s.r["members"]
                }
            )
            > 1
        ):
            yield "E2", call.end, f"two members of the store are called safe at once: {safe}"


def cordons_hold(s):
    for hosts, since, until in s.cordoned():
        for move in s.moves.values():
            if (
                move.destination in hosts
                and move.handed_over
                and since < move.handed_over - 0.01
                and move.handed_over + 0.01 < until
            ):
                yield "E3", move.handed_over, f"{move.guest} was handed over to {move.destination}, which was cordoned"
        for call in s.calls["create"]:
            if (
                since < call.begin
                and call.end < until
                and (its := s.instances.get(call.args["name"]))
                and its[0].host in hosts
                and its[0].born < until
            ):
                yield "E3", call.end, f"{call.args['name']} was created on {its[0].host}, which was cordoned"


def steering_is_obeyed(s):
    for drain, sightings in s.sightings.items():
        steps = [c for c in s.calls["steer"] if c.args["drain"] == drain]
        moves = [m for m in s.moves.values() if m.gang == drain]
        for call in steps:
            if call.ok and call.args["action"] in ("PAUSE", "CANCEL"):
                until = (
                    min(
                        (
                            c.begin
                            for c in steps
                            if c.args["action"] == "RESUME" and c.end > call.begin
                        ),
                        default=math.inf,
                    )
                    if call.args["action"] == "PAUSE"
                    else math.inf
                )
                for move in moves:
                    if move.handed_over and call.end + 0.01 < move.handed_over < until - 0.01:
                        yield "E7", move.handed_over, f"{move.guest} was handed over {move.handed_over - call.end:.2f} s after {call.args['action']} was acknowledged"
                for later, said in sightings:
                    if call.end < later.begin and later.end < until and said["state"] == "RUNNING":
                        yield "E7", later.end, f"{drain} is RUNNING after {call.args['action']}"
                        break
        to, last = sightings[0][1]["to"], sightings[-1][1]
        for move in moves:
            if to and move.handed_over and move.destination not in s.hosts_of(to):
                yield "E9", move.opened, f"{move.guest} went to {move.destination}, not to {to}"
        if last["result"] == "CANCELLED" and not any(c.args["action"] == "CANCEL" for c in steps):
            yield "E7", sightings[-1][0].end, f"{drain} was cancelled unasked"
        caps = {
            sightings[0][1]["cap_bits_per_second"],
            *(c.args["cap"] for c in steps if c.args["action"] == "SET_CAP"),
        }
        if odd := {said["cap_bits_per_second"] for _, said in sightings} - caps:
            yield "E8", sightings[-1][0].end, f"the cap of {drain} became {odd}"
    for group, rules in s.r.get("group_rules", {}).items():
        moves = [m for m in s.moves.values() if m.guest.startswith(group) and m.opened]
        for move in moves:
            if (
                len(
                    together := {
                        m.guest
                        for m in moves
                        if m.opened <= move.opened < (m.handed_over or m.decided) - 0.01
                    }
                )
                > rules["moving"]
            ):
                yield "E12", move.opened, f"{sorted(together)} moved at once"
        runs = [
            (guest, it.host, *run)
            for guest, its in s.instances.items()
            if guest.startswith(group)
            for it in its
            for run in it.runs
        ]
        for one, two in itertools.combinations(runs if rules["separate"] else (), 2):
            if one[0] != two[0] and one[1] == two[1] and max(one[2], two[2]) < min(one[3], two[3]):
                yield "E12", max(one[2], two[2]), f"{one[0]} and {two[0]} both ran on {one[1]}"


RULES = (
    images_are_right_and_kept,
    safe_is_safe,
    cordons_hold,
    steering_is_obeyed,
)

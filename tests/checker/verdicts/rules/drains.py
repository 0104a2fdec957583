"""Drains send each page once, stay under the cap, and end."""

import collections
import math

from ..story import CONTROL, is_settled, lost_every_replica


def span(s, drain):
    call, last = s.sightings[drain][-1]
    begin = s.at(last["started_unix_ms"])
    return begin, begin + last["elapsed_seconds"], last


def at_most_once(s):
    for drain in s.sightings:
        begin, end, last = span(s, drain)
        begin = min([begin, *(call.begin for call, _ in s.stagings.get(drain, ()))])
        if last["state"] == "FINISHED" and not s.struck(begin - 5, end + 1):
            if last["resent"] or last["pages"]["lacked_bases"] or last["uncounted_racks"]:
                yield "A8", end, f"with no fault, {drain} reports {last['resent']} resent, {last['pages']['lacked_bases']} lacked_bases, uncounted {last['uncounted_racks']}"
    for gang in s.r["gangs"]:
        if gang["zero"]:
            yield "E16", gang["begin"], "a zero page crossed"
        if gang["twice"] and not s.struck(gang["begin"] - 5, gang["end"]):
            yield "A8", gang["end"], f"with no fault, {gang['twice']} pages arrived twice"


def under_the_cap(s):
    limits = collections.defaultdict(
        list
    )  # by uplink: (from, until, cap), while a drain surely binds a rack that it empties
    for drain, sightings in s.sightings.items():
        begin, end, last = span(s, drain)
        steps = [
            (c.begin, c.end, c.args["cap"])
            for c in s.calls["steer"]
            if c.args["drain"] == drain and c.args["action"] == "SET_CAP"
        ]
        steps = [(begin, begin, sightings[0][1]["cap_bits_per_second"]), *steps]
        for (_, since, cap), (until, _, _) in zip(steps, steps[1:] + [(end, 0, 0)]):
            for rack in set(last["places"]) & set(s.racks.values()):
                if cap >= 4e6 and not s.struck(since - 10, since + 2):
                    limits[f"{rack} out"].append((since + 2, min(until, end), cap))
    for uplink, seconds in s.r["uplinks"].items():
        told = -math.inf
        for at, sent in seconds:
            cap = min(
                [s.r["cap"]]
                + [
                    cap
                    for since, until, cap in limits[uplink]
                    if since <= at and at + 1.25 <= until
                ]
            )
            if 8 * sent > cap and at > told + 5:
                told = at
                yield "A10", at, f"{uplink} carried {8 * sent / cap:.3f} times its cap of {cap / 1e6:g} Mbps"


def had_no_other_host(s, last, begin, end, hung):
    """Whether each guest that was left could only have gone to `hung`: every other host allowed
    was cordoned throughout, or ran a guest from which it must be kept apart."""
    statuses = [c.reply for c in s.ok("status") if begin < c.begin and c.end < end]
    lists = [vms for c, vms in s.lists if begin < c.begin and c.end < end]
    left = [refusal["guest"] for refusal in last["refusals"]]
    if not (statuses and lists and left and last["to"]):
        return False
    gone = {  # deleted before they could leave
        name
        for name in (c.args["name"] for c in s.ok("delete") if begin < c.begin and c.end < end)
        if any(name in vms and vms[name]["host"] in s.hosts_of(last["places"]) for vms in lists)
        and not any(move.gang == last["id"] for move in s.commits[name])
    }
    if last["moves"]["committed"] + len(left) + len(gone) < last["moves"]["guests"]:
        return False
    others = {
        host["name"]
        for status in statuses
        for host in status["hosts"]
        if {host["name"], host["rack"]} & set(last["to"]) and not host["cordoned"]
    } - {hung}
    for name in left:
        group = lists[-1].get(name, {}).get("group")
        is_apart = s.r.get("group_rules", {}).get(group, {}).get("separate")
        if others - {vm["host"] for vm in lists[-1].values() if is_apart and vm["group"] == group}:
            return False
    return True


def count_lost_images(s, rest):
    """Of guests that ran on, and so were never rebooted. `status` rightly goes on reporting these."""
    return sum(
        not vm["image_hosts"]
        and lost_every_replica(s, vm["name"], rest["at"])
        and not any(
            it.first["event"] == "start" and commit.decided < it.born < rest["at"]
            for it in s.instances[vm["name"]]
            for commit in [m for m in s.commits[vm["name"]] if m.decided < rest["at"]][-1:]
        )
        for vm in rest["vms"]
    )


def lacks_only_lost_images(s, rest):
    status, images = rest["status"], rest["status"]["images"]
    return 0 < images["under_replicated"] == images["unreachable"] <= count_lost_images(
        s, rest
    ) and is_settled(rest["vms"], status | {"images": {"under_replicated": 0}})


def drains_end(s):
    for drain, sightings in s.sightings.items():
        begin, end, last = span(s, drain)
        steps = [c.end for c in s.calls["steer"] if c.args["drain"] == drain]
        progress = (
            [m.decided for m in s.moves.values() if m.gang == drain and m.outcome == "COMMITTED"]
            + [begin]
            + steps
        )
        progress += [f.end for f in s.struck(begin, end, CONTROL)]
        stalled = [
            (c, c.begin - max(at for at in progress if at <= c.end))
            for c, d in sightings
            if d["state"] == "RUNNING" and d["cap_bits_per_second"] > 4e6
        ]
        if late := [(c, idle) for c, idle in stalled if idle > 180]:
            yield "E5", late[-1][
                0
            ].end, f"{drain} was still running {late[-1][1]:.0f} s after its last commit"
        if last["stalled_on"] and (
            mute := [
                c
                for c, d in sightings
                if d["state"] == "RUNNING" and end - 100 < c.begin and not d["waiting_for"]
            ]
        ):
            yield "E5", mute[
                0
            ].end, f"{drain} gave up, and in its last 100 s did not always say what it waited for"
        if last["stalled_on"] and len(hung := s.struck(begin, end, kinds=["hung-disk"])) == 1:
            if not had_no_other_host(s, last, begin, end, hung[0].hosts[0]):
                yield "A4 E15", end, f"{drain} gave up because the disk of {hung[0].hosts[0]} alone hung"
        if last["state"] != "FINISHED":
            yield "A4", end, f"{drain} never ended"
    for rest in s.r["rests"]:
        if not rest["settled"] and not lacks_only_lost_images(s, rest):
            odd = [
                (vm["name"], vm["state"], vm["destination"], vm["last_error"])
                for vm in rest["vms"]
                if vm["state"] != "running" or vm["destination"] or vm["uncommitted_source"]
            ]
            yield "A4 A6 B5", rest[
                "at"
            ], f"not healthy 150 s after the last fault: {odd} {rest['status']['images']} {[m for m in rest['status']['store'] if not m['healthy']]} {rest['status']['open_drains']}"
        elif s.r["members"]:
            listed = {vm["name"]: [vm["host"]] for vm in rest["vms"]}
            found = {
                name: [host for host, _ in copies] for name, copies in rest["processes"].items()
            }
            for name in {*listed, *found}:
                if listed.get(name) != found.get(name):
                    yield "A6", rest[
                        "at"
                    ], f"{name} is listed on {listed.get(name)}, and has processes on {found.get(name)}"
                elif s.instances[name] and not any(
                    b <= rest["at"] - 1 <= e for it in s.instances[name] for b, e in it.runs
                ):
                    yield "C2", rest["at"], f"{name} was left paused"
            images = rest["status"]["images"]
            listed = sum(bool(vm["image_hosts"]) for vm in rest["vms"])
            if images["images"] != listed + images["unreachable"] * (not rest["settled"]):
                yield "D3", rest["at"], "status and vm list count the images differently"
            for vm in rest["vms"]:
                if len(set(vm["image_hosts"])) == 1:
                    yield "D3", rest["at"], f"{vm['name']} has one replica"


RULES = (
    at_most_once,
    under_the_cap,
    drains_end,
)

"""Dry runs, drains, and what their answers and reports must say."""

import json
import math
import time
from collections import Counter

from .cluster import eventually, require, require_equal
from .model import DRAINS_KEPT, NOTICE_MS, PAUSED, Drain

PATIENT = ["--max-pause", "60s"]  # the guests hash their memory in each pause, on a busy machine
_OPTIONS = (
    ["--verify", "full"],
    ["--compress", "off"],
    ["--dedup", "host"],
    ["--cpu", "1"],
    ["--deadline", "20m"],
)


def choose(cluster):
    """Returns places, mostly with guests, and permitted racks."""
    model = cluster.model
    guest = cluster.pick(model.listed())
    host = guest.host if guest and cluster.chance(0.85) else cluster.pick(model.hosts)
    other = cluster.pick(each for each in model.hosts if each != host)
    rack = model.rack_of(host)
    places = cluster.pick([[rack]] * 4 + [[host]] * 4 + [[host, other], [rack, other]])
    to = [cluster.pick(each for each in model.racks if each not in places)]
    return sorted(places), to * cluster.chance(0.3)


def _words(places, to):
    return [*places, *(["--to", *to] if to else []), *PATIENT]


def dry_run(cluster, places, to):
    """Returns whether the drain would end without waiting for something in vain."""
    model = cluster.model
    done = cluster.call("drain", *_words(places, to), "--dry-run", "--json", status=(0, 3))
    plan, leaving = done.reply, {guest.name: guest for guest in model.listed(places)}
    sources = {move["guest"]: move["source"] for move in plan["moves"]}
    require_equal("the plan's guests", sources, {n: guest.host for n, guest in leaving.items()})
    planned = [move for move in plan["moves"] if not move["refused"]]
    taken = Counter((leaving[move["guest"]].group, move["destination"]) for move in planned)
    for move in plan["moves"]:
        guest = leaving[move["guest"]]
        hosts = model.hosts_for(guest, places, to, last_resort=not move["refused"])
        if move["refused"]:
            free = {h for h in hosts if not (model.separated(guest) and taken[guest.group, h])}
            require(guest.may_be_refused or not free, f"{free} could take {move}")
        else:
            require(move["destination"] in hosts, f"only {hosts} could take {move}")
            alone = taken[guest.group, move["destination"]] == 1
            require(alone or not model.separated(guest), f"the plan breaks a group's rule: {move}")
    fails = len(planned) < len(leaving) or plan["obstacles"]
    require_equal("the dry run's status", done.returncode, 3 * bool(fails))
    if model.destinations(places) and not model.off:
        require(not plan["obstacles"], f"the dry run makes up {plan['obstacles']}")
    return not plan["obstacles"]


def start(cluster, places, to, megabits=None, options=None, detach=False):
    """Without `detach` it returns once the drain has ended, and has been judged."""
    model = cluster.model
    if options is None:
        options = [word for each in _OPTIONS if cluster.chance(0.12) for word in each]
    if megabits:
        options = [w for w in options if w not in _OPTIONS[-1]] + ["--cap", f"{megabits}Mbps"]
    cap = megabits * 10**6 if megabits else cluster.default_cap
    dedup = "HOST" if "--dedup" in options else "RACK"
    drain = Drain("", places, to, cap, dedup, time.monotonic_ns())
    for other in model.open_drains():
        other.disturbed = drain.disturbed = True
    model.drains.append(drain)
    model.note_what_open_drains_may_do()

    file = cluster.lab.folder / "report.json"
    ending = ["--detach"] if detach else ["--report", file]
    done = cluster.call("drain", *_words(places, to), *options, *ending, "--json", status=(0, 3))
    expected = {"places": places, "to": to, "cap_bits_per_second": cap, "dedup": dedup}
    require_equal("the drain", {key: done.reply[key] for key in expected}, expected)
    require(done.reply["id"] not in [each.id for each in model.drains], "it is an old drain")
    drain.id = done.reply["id"]
    drain.answered_ns = time.monotonic_ns() if detach else drain.began_ns
    model.note_cordons(places)
    if not detach:
        judge_end(cluster, drain, done)
        require_equal("--report", json.loads(file.read_text())["moves"], drain.report["moves"])
    return drain


def wait_for_ends(cluster):
    """Of the drains that are not paused."""
    ending = [drain for drain in cluster.model.open_drains() if not drain.paused]
    ends = [cluster.call("drains watch", drain.id, "--json", status=(0, 3)) for drain in ending]
    follow_moves(cluster)
    for drain, done in zip(ending, ends):
        judge_end(cluster, drain, done)


def follow_moves(cluster):
    """Moves the model's guests as the open drains' reports say. Their logs must say the same."""
    model, moves = cluster.model, []
    for drain in model.open_drains():
        report = cluster.ask("drains report", drain.id, status=(0, 3))
        moves += [(move, drain) for move in report["moves"] if move["id"] not in drain.applied]
    for move, drain in sorted(moves, key=lambda each: each[0]["decided_unix_ms"]):
        drain.applied.add(move["id"])
        guest = model.guests.get(move["guest"])
        cluster.counts[f"moves {move['outcome'].lower()}"] += 1
        if "domain" in move and move["handed_over_unix_ms"] and not (guest and guest.is_saved):
            model.saved_definitions += 1
            if guest and move["opened_unix_ms"] >= guest.started_ms:
                guest.is_saved = True
        if not guest or not guest.listed or move["opened_unix_ms"] < guest.started_ms - 3000:
            require(drain.disturbed, f"there was no such guest: {move}")
            continue
        if move["outcome"] != "COMMITTED":
            edited = move["opened_unix_ms"] < cluster.touched_ms.get(guest.name, 0) + NOTICE_MS
            excused = drain.disturbed or move["outcome"] == "REDIRECTED" or guest.may_be_refused
            excused = excused or (edited and "the domain has changed" in move["reason"])
            require(excused, f"nothing explains the abort of {move}")
            if guest.state == PAUSED:
                guest.may_be_refused = True
            continue
        require(not guest.manager, f"it should not have been moved: {move}")
        require_equal(f"the source of {guest.name}", move["source"], guest.host)
        require(guest.host in model.hosts_in(drain.places), f"nobody asked for {move}")
        allowed = drain.allowed_for_domains if guest.is_domain else drain.allowed
        require(move["destination"] in allowed, f"only {allowed} could take {move}")
        for place, since in model.cordons.items():
            closed = move["destination"] in model.hosts_in([place])
            require(not closed or move["handed_over_unix_ms"] <= since, f"past a cordon: {move}")
        guest.arrive(move["destination"])
        if not guest.is_domain:
            guest.epoch += 1
            guest.image = cluster.logs.last_arrival(guest.name, guest.host)["sha256"]
            guest.image_unix_ms = move["opened_unix_ms"], move["decided_unix_ms"]
    model.note_what_open_drains_may_do()


def judge_end(cluster, drain, done):
    model, answer = cluster.model, done.reply
    drain.ended_ns = time.monotonic_ns()
    follow_moves(cluster)
    drain.report = cluster.ask("drains report", drain.id, status=(0, 3))
    cluster.counts[f"drains {answer['result'].lower()}"] += 1
    require_equal("its state", answer["state"], "FINISHED")
    require(not answer["stalled_on"], f"{drain.id} gave up: {answer['stalled_on']}")
    # It cannot know of a guest that was started or stopped just as it ended, or later.
    ended_ms = answer["started_unix_ms"] + answer["elapsed_seconds"] * 1000
    refused = {each["guest"] for each in answer["refusals"]}
    there = model.listed(drain.places)
    left = {g.name for g in there if g.started_ms < ended_ms - 1000 or g.name in refused}
    left |= {name for name in refused if model.stopped_ms.get(name, 0) > ended_ms - 1000}
    if answer["result"] == "CANCELLED":
        require(drain.cancelled, f"nobody cancelled {drain.id}")
    else:
        require_equal("guests refused", refused, left)
        require(drain.excused.issuperset(left), f"no reason to refuse {answer['refusals']}")
        require_equal("its result", answer["result"], "INCOMPLETE" if left else "DRAINED")
    drain.stays_safe = answer["result"] == "DRAINED" and not there
    if drain.struck and drain.stays_safe and done.returncode:  # a host may not answer just now
        eventually(lambda: cluster.ask("drains watch", drain.id))
    else:
        _judge_safety(cluster, drain, done)
    _judge_report(cluster, drain)


def _judge_report(cluster, drain):
    model, totals, moves = cluster.model, drain.report["drain"], drain.report["moves"]
    outcomes = Counter(move["outcome"].lower() for move in moves)
    for outcome in ("committed", "aborted", "redirected"):
        require_equal(f"the total of {outcome}", totals["moves"][outcome], outcomes[outcome])
    require(not totals["moves"]["broken_promises"], f"{drain.id} reports a broken promise")
    require(drain.struck or not totals["resent"], f"{drain.id} resent pages without a fault")
    if drain.disturbed:
        return
    if totals["result"] == "DRAINED":
        require_equal("guests that were to leave", totals["moves"]["guests"], outcomes["committed"])
    for move in moves:
        guest = model.guests[move["guest"]]
        fellows = [each for each in model.listed() if each.group == guest.group]
        if move["outcome"] == "COMMITTED" and model.separated(guest):
            together = [each.name for each in fellows if each.host == guest.host]
            require_equal(f"group {guest.group} on {guest.host}", together, [guest.name])
        at_once = [
            other["guest"]
            for other in moves
            if model.guests[other["guest"]] in fellows
            and other["opened_unix_ms"] <= move["opened_unix_ms"] < _left_source(other)
        ]
        limit = model.groups.get(guest.group, {}).get("max_moving")
        require(not limit or len(at_once) <= limit, f"{at_once} moved at once")
    hosts = set(model.hosts_in(drain.places)) - model.off
    if totals["result"] == "DRAINED":
        expected = sorted(f"{name} on {h}" for h in hosts for name in model.inactive_domains(h))
        require_equal("inactive domains", sorted(totals["inactive_domains"]), expected)


def _left_source(move):
    return move["handed_over_unix_ms"] or move["decided_unix_ms"]


def _judge_safety(cluster, drain, done):
    """Safety is true when it is said, and stays true until `uncordon`, but not while a host that
    is off may have booted out of reach."""
    model, safe = cluster.model, done.reply["safe_to_switch_off"]
    hosts = set(model.hosts_in(drain.places))
    require_equal(f"the status of {drain.id}", done.returncode, 0 if safe else 3)
    unseen = hosts & model.off - model.stays_off
    if not safe:
        require(done.reply["not_safe_because"], f"{drain.id} does not say why it is not safe")
        require(unseen or not drain.stays_safe, f"{drain.id}: {done.reply['not_safe_because']}")
        return
    require(not unseen, f"{drain.id} is called safe, but {unseen} may have booted")
    require(not model.listed(drain.places), f"{drain.id} is called safe, but has guests")
    require(all(map(model.cordoned, hosts)), f"{drain.id} is called safe, but is not cordoned")
    for vm in cluster.ask("vm list"):
        require(not hosts & set(vm["image_hosts"]), f"{drain.id} is called safe, but holds {vm}")


def ask_about_an_old_drain(cluster):
    """Its outcomes never change. Whether it is safe is worked out afresh."""
    finished = [drain for drain in cluster.model.drains if drain.report]
    if finished:
        ask_again(cluster, cluster.pick(finished[-DRAINS_KEPT - 5 :]))
    for drain in [each for each in finished if each.stays_safe][-2:]:
        ask_again(cluster, drain)


def ask_again(cluster, drain):
    later = sum(drain.began_ns < other.ended_ns < math.inf for other in cluster.model.drains) - 1
    status = (0, 3) if later < DRAINS_KEPT else (0, 2, 3)
    done = cluster.call("drains watch", drain.id, "--json", status=status)
    report = cluster.ask("drains report", drain.id, status=status)
    if not report:
        return
    _judge_safety(cluster, drain, done)
    require_equal(f"the moves of {drain.id}", report["moves"], drain.report["moves"])
    for key in ("result", "moves", "pages", "resent", "elapsed_seconds", "refusals"):
        require_equal(f"{key} of {drain.id}", report["drain"][key], drain.report["drain"][key])
    cluster.call("drains report", drain.id, status=status, quiet=True)


def steer(cluster, drain, verb, *arguments):
    """Returns the drain's progress, or None if it had ended first."""
    done = cluster.call(f"drains {verb}", drain.id, *arguments, "--json", status=(0, 1))
    if done.returncode:
        state = cluster.ask("drains report", drain.id, status=(0, 3))["drain"]["state"]
        require(state in ("CLOSING", "FINISHED"), f"{verb} of a drain {state}: {done.stderr}")
    return done.reply


def set_cap(cluster, drain, megabits):
    drain.earlier_caps.append((time.monotonic_ns(), drain.cap))
    drain.cap = max(drain.cap, megabits * 10**6)
    if reply := steer(cluster, drain, "set-cap", f"{megabits}Mbps"):
        require_equal("the new cap", reply["cap_bits_per_second"], megabits * 10**6)


def pause(cluster, drain):
    """Returns True once no move of it is open, and False if it has ended instead."""
    drain.disturbed = True
    if not steer(cluster, drain, "pause"):
        return False

    def is_still():
        progress = cluster.ask("drains report", drain.id, status=(0, 3))["drain"]
        require(progress["state"] in ("PAUSED", "FINISHED"), f"it is {progress['state']}")
        require(not progress["moves"]["moving"], f"{drain.id} is paused, but moves guests")
        return progress["state"] == "PAUSED"

    return eventually(is_still)

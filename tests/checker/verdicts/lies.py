"""Falsifies a real record, one lie at a time. The rules must object to each, by the right promise."""

import json

from . import rules
from .story import CONTROL, POWER, Story


LIES = []


def lie(promise):
    return lambda change: LIES.append((promise, change))


def calls(r, op):
    return [call for call in r["calls"] if call["op"] == op and call["ok"]]


def arrivals(r):
    return [
        (guest, line) for guest, lines in r["logs"].items() for line in lines if line.get("loaded")
    ]


@lie("F6")
def a_rule_is_forgotten(r):
    next(g for g in calls(r, "groups")[-1]["reply"]["groups"] if g["name"] == "g")["max_moving"] = 1


@lie("F1")
def an_old_status_is_given_again(r):
    confirmed = [call for call in calls(r, "status") if not call["reply"]["unconfirmed"]]
    assert r["members"]
    confirmed[-1]["reply"] = confirmed[0]["reply"]


@lie("F7")
def a_cordon_appears(r):
    next(call for call in calls(r, "status") if not call["reply"]["unconfirmed"])["reply"]["racks"][
        -1
    ]["cordoned"] = True


@lie("F8")
def an_event_changes(r):
    next(call for call in calls(r, "events") if call["reply"]["events"])["reply"]["events"][0][
        "actor"
    ] = "nobody"


@lie("A1")
def a_guest_resumes_changed(r):
    assert r["members"]
    arrivals(r)[0][1]["sha256"] = "0"


@lie("A5")
def a_guest_resumes_before_it_has_paused(r):
    guest, line = arrivals(r)[0]
    pause = r["logs"][guest][r["logs"][guest].index(line) - 1]
    line["monotonic_ns"], pause["monotonic_ns"] = pause["monotonic_ns"], line["monotonic_ns"]


@lie("A3")
def a_commit_becomes_an_abort(r):
    next(
        m
        for call in reversed(calls(r, "report"))
        if call["reply"]["drain"]["id"] == calls(r, "report")[0]["reply"]["drain"]["id"]
        for m in call["reply"]["moves"]
        if m["outcome"] == "COMMITTED"
    )["outcome"] = "ABORTED"


@lie("D2")
def an_export_is_wrong(r):
    calls(r, "export")[0]["reply"]["sha256"] = "0"


@lie("C6")
def restarts_have_no_events(r):
    assert r["members"] and Story(r).restarts
    for call in calls(r, "events"):
        call["reply"]["events"] = [
            e for e in call["reply"]["events"] if e["kind"] not in ("restored", "rebooted")
        ]


@lie("B4")
def no_host_had_lost_power(r):
    assert r["members"] and Story(r).restarts
    r["lab"] = [e for e in r["lab"] if e.get("do") not in POWER]


@lie("E1")
def a_running_drain_is_called_safe(r):
    assert r["members"]
    next(call for call in calls(r, "drain") if call["reply"]["moves"]["guests"] > 3)["reply"][
        "safe_to_switch_off"
    ] = True


@lie("E2")
def safe_while_another_member_is_down(r):
    said = [call for call in calls(r, "watch") if call["reply"]["places"][0] in r["members"]]
    assert said and any(each["theme"] == "members_down" for each in r["rounds"])
    for call in said:
        call["reply"]["safe_to_switch_off"] = True


@lie("A8")
def pages_cross_twice_with_no_fault(r):
    story = Story(r)
    next(g for g in r["gangs"] if not story.struck(g["begin"] - 5, g["end"]))["twice"] = 1


@lie("A10")
def a_second_is_over_the_cap(r):
    r["uplinks"]["r01 out"].append([r["end"], r["cap"] / 8 * 1.01])


@lie("E7")
def a_drain_was_not_cancelled(r):
    drain = next(call for call in calls(r, "drain") if call["reply"]["moves"]["guests"] > 3)
    r["calls"].append(
        drain | dict(op="steer", args=dict(drain=drain["reply"]["id"], action="CANCEL", cap=0))
    )


@lie("F4")
def a_guest_is_said_to_run_too_early(r):
    call = calls(r, "create")[0]
    call["end"] = call["begin"]


@lie("F12")
def a_daemon_crashes(r):
    r["lab"].append(
        dict(event="crashed", ns=r["end"] * 1e9, program="gangwayd", host="r01-h01", status=-11)
    )


@lie("B4")
def a_definition_is_lost(r):
    r["rests"][-1]["libvirt"]["dom-1"]["copies"] = {}


@lie("H3")
def a_title_is_lost(r):
    next(iter(r["rests"][0]["libvirt"]["dom-2"]["copies"].values()))["title"] = "another"


@lie("H1")
def a_running_domain_is_not_listed(r):
    assert r["domains"]
    r["rests"][0]["vms"].pop()


@lie("A5")
def a_domain_runs_on_two_hosts(r):
    r["doubles"].append([r["end"], "dom-1", ["r01-h01", "r02-h01"]])


def sight(r, kind, **facts):
    return next(s for s in r["sights"] if s["kind"] == kind and facts.items() <= s.items())


def misreport(promise, kind, which, **facts):
    def change(r):
        sight(r, kind, **which).update(facts)

    change.__name__ = f"{kind} with {facts}"
    lie(promise)(change)


misreport("I1", "stranger", dict(who="viewer", status=403), status=200)
misreport("I1", "stranger", dict(who="nobody"), status=403)
misreport("I1", "handshake", dict(who="TLS 1.2"), greeted=True)
misreport("I3", "must-stay", {}, strayed=["writer"])
misreport("I4", "disks", {}, found=["a log"])
misreport("I5", "revoked", {}, viewer=[200])
misreport("I5", "revoked", {}, since=0)
misreport("I6", "hostile-guests", {}, left=["web-0001"])
misreport("E14", "cpu", {}, cores=0.1)
misreport("G2", "wrong-store", {}, after=[])
misreport("G4", "unreadable", {}, key="another")
misreport("G5", "cut-coordinator", {}, since=0)
misreport("G5", "slow-leader", {}, since=0)
misreport("C10", "late-write", {}, at=0)
misreport("H5", "must-stay", {}, named=[])
misreport("H7", "hooks", {}, runs=[])
misreport("H9", "checkup", dict(status=0), safe=False)
misreport("H9", "trials", {}, left=["gangway-trial-1"])
misreport("E13", "outcome", dict(promises="E13"), got=1)
misreport("K1", "outcome", dict(promises="K1 A6"), got=False)
misreport("E9", "own-cap", {}, cap=10**6)
misreport("C4", "outage", {}, down={"web-0001": ""})
misreport("A1", "writer", {}, wrong=1)


@lie("A1")
def a_domain_resumes_changed(r):
    assert r["domains"]
    arrivals(r)[0][1]["sha256"] = "0"


@lie("K2")
def nobody_had_started_a_domain(r):
    assert any(act["verb"] == "start" and act["ok"] for act in r["acts"])
    r["acts"] = [act for act in r["acts"] if act["verb"] != "start"]


@lie("H1")
def domains_are_listed_only_at_rests(r):
    assert r["domains"]
    for call in calls(r, "vms"):
        call["reply"]["vms"] = []


@lie("H3")
def a_running_domain_is_back_on_its_base_image(r):
    assert any(act["what"] == "top" for act in r["acts"])
    for found in r["rests"][-1]["libvirt"].values():
        for copy in found["copies"].values():
            copy["live_top"] = "base"


@lie("E11")
def pauses_are_not_listed(r):
    assert arrivals(r)
    for call in calls(r, "report"):
        for move in call["reply"]["moves"]:
            move.pop("stats", None)


@lie("E11")
def no_pause_is_known(r):
    assert arrivals(r)
    for call in calls(r, "report"):
        for move in call["reply"]["moves"]:
            move["known_pause_us"] = 0


@lie("E1")
def the_page_stays_safe(r):
    safe = sight(r, "page", verdict="Safe to switch off")
    for each in r["sights"]:
        if each["kind"] == "page" and each["at"] > safe["at"]:
            each["verdict"] = safe["verdict"]


@lie("F2")
def a_guest_that_ended_is_listed_as_running(r):
    assert r["members"]
    for life in r["lives"].values():
        life[0] = min(life[0], r["end"] - 60)


@lie("E11")
def an_abort_is_not_counted(r):
    reports = [c["reply"] for c in r["calls"] if c["op"] == "report" and c["ok"]]
    next(each for each in reports if each["drain"]["moves"]["aborted"])["moves"].clear()


@lie("F8")
def cordons_have_no_events(r):
    for call in r["calls"]:
        for event in call["reply"]["events"] if call["op"] == "events" and call["ok"] else ():
            event["actor"] = "nobody" if event["kind"] == "uncordon" else event["actor"]


@lie("H7")
def the_second_hook_ends_late(r):
    for run in sight(r, "hooks")["runs"]:
        run[1] += 60 * (run[0] == "after")


def listed(r, name):
    return [vm for call in calls(r, "vms") for vm in call["reply"]["vms"] if vm["name"] == name]


def reported(r):
    return [move for call in calls(r, "report") for move in call["reply"]["moves"]]


@lie("A7")
def guests_are_restored_to_another_state(r):
    assert any(event.kind == "restored" for event in Story(r).restarts)
    for _, line in arrivals(r):
        line["sha256"] = "0"


@lie("B3")
def a_guest_is_missing_from_a_list(r):
    assert r["members"]
    vms = calls(r, "vms")[-1]["reply"]["vms"]
    vms[:] = [vm for vm in vms if vm["name"] != "busy-0001"]


@lie("F5")
def a_deleted_guest_is_listed(r):
    name = next(c["args"]["name"] for c in calls(r, "delete") if c["args"]["name"] in r["logs"])
    calls(r, "vms")[-1]["reply"]["vms"].append(listed(r, name)[0])


@lie("F2")
def a_guest_is_listed_on_another_host(r):
    assert r["members"]
    for vm in listed(r, "busy-0001"):
        vm["host"] = "c1-h01"


@lie("D4")
def an_image_is_dropped(r):
    assert r["members"] and Story(r).commits["busy-0001"]
    for vm in listed(r, "busy-0001"):
        vm["image_hosts"] = []


@lie("E3")
def a_guest_is_moved_into_the_drained_rack(r):
    assert reported(r)
    for move in reported(r):
        move["destination"] = move["source"]


@lie("E12")
def a_group_moves_all_at_once(r):
    for move in [move for move in reported(r) if move["guest"].startswith("apart")] or [{}]:
        move["opened_unix_ms"] -= 60_000


@lie("E12")
def guests_that_must_be_apart_share_a_host(r):
    for line in r["logs"]["apart-1"] + r["logs"]["apart-2"]:
        line["host"] = "r01-h01"


@lie("E4")
def a_safe_drain_exits_with_3(r):
    next(c for c in calls(r, "report") if c["via"] == "cli" and c["status"] == 0)["status"] = 3


def without_a_majority(r, seconds):
    """A moment at which two control hosts had surely been down for that long."""
    story = Story(r)
    return next(
        at
        for at in (fault.until - 0.1 for fault in story.faults)
        if sum(story.surely(c, at - seconds, at, (*POWER, "kill", "pause")) for c in CONTROL) > 1
    )


@lie("F10")
def ready_without_a_majority(r):
    at = without_a_majority(r, 1)
    r["calls"].append(calls(r, "ready")[0] | dict(begin=at - 0.1, end=at))


@lie("G3")
def a_pause_begins_without_a_majority(r):
    lines = r["logs"]["busy-0001"]
    lines.append(lines[-1] | dict(event="pause", monotonic_ns=without_a_majority(r, 4) * 1e9))


@lie("F11")
def every_host_is_always_live(r):
    assert any(f.do in POWER and f.until - f.since > 20 for f in Story(r).faults)
    for call in calls(r, "status"):
        for each in call["reply"]["hosts"] + call["reply"]["store"]:
            each.update(live=True, healthy=True)


@lie("A1")
def no_hash_is_logged(r):
    assert arrivals(r)
    for lines in r["logs"].values():
        for line in lines:
            line["sha256"] = None


@lie("A9")
def resends_are_not_counted(r):
    for gang in r["gangs"] or [{}]:
        gang["twice"] += 10**5
        gang["kept_twice"] = 10**5


@lie("A10")
def a_destination_takes_more_than_the_drains_cap(r):
    assert any(call["args"]["cap"] < r["cap"] for call in calls(r, "drain")) and r["members"]
    for uplink, seconds in r["uplinks"].items():
        for second in seconds if uplink.endswith(" in") else ():
            second[1] = r["cap"] / 8


@lie("E3")
def guests_are_restarted_on_a_drained_host(r):
    story = Story(r)
    assert r["members"] and story.restarts
    places = dict(places=["c1"], on=True)
    r["calls"].append(calls(r, "cordon")[0] | dict(args=places, begin=0, end=1))
    r["racks"]["c1-h01"] = "c1"
    for call in calls(r, "events"):
        for event in call["reply"]["events"]:
            if event["kind"] in ("restored", "rebooted"):
                event["text"] = "on c1-h01, falsely"


@lie("C3")
def a_cut_between_racks_prolongs_a_pause(r):
    cuts = next(each for each in r["rounds"] if each["theme"] == "cuts_in_pauses")
    lines = next(
        lines[n:]
        for lines in r["logs"].values()
        for n, line in enumerate(lines)
        if cuts["begin"] < line["monotonic_ns"] / 1e9 < cuts["end"]
        and (line["event"], line.get("loaded"), line.get("quiet")) == ("resume", False, None)
    )
    lines[0]["monotonic_ns"] += 2 * 10**9


@lie("F12")
def a_stopped_daemon_ends_badly(r):
    next(e for e in r["lab"] if e["event"] == "crashed")["status"] = -6


def main(record):
    text, before = json.dumps(record), set(rules.check(Story(record)))
    missed = 0
    for promise, change in LIES:
        false = json.loads(text)
        try:
            change(false)
        except (AssertionError, IndexError, KeyError, StopIteration):
            print(f"does not apply  {change.__name__}")
            continue
        new = [
            each for each in set(rules.check(Story(false))) - before if promise in each[1].split()
        ]
        missed += not new
        print(
            f"caught as {promise:4}  {change.__name__}: {new[0][3][:110]}"
            if new
            else f"MISSED          {change.__name__}",
            flush=True,
        )
    print(f"The rules missed {missed} lies." if missed else "The rules objected to every lie.")
    return int(bool(missed))

"""What a record must contain before a promise that it does not break counts as held."""

from collections import Counter

from independent.rules.story import Story as CampaignStory

from .story import ERASED, POWER

# The promise, and the occasions that it needs. After a semicolon, what the rules leave out.
# A promise that is not here has no rule in either checker.
NEEDS = {
    "A1": "commits saw-writer",
    "A2": "campaign-aborts",
    "A3": "commits aborts",
    "A4": "commits faults rests",
    "A5": "commits restarts",
    "A6": "restarts rests",
    "A7": "restores",
    "A8": "calm-drains",
    "A9": "campaign-resends",
    "A10": "busy-seconds",
    "A11": "campaign-throttles; not the order of the remedies",
    "A12": "campaign-commits campaign-faults",
    "B1": "faults",
    "B2": "lost-disks",
    "B3": "group rack-cap faults",
    "B4": "restarts",
    "B5": "faults rests",
    "C1": "partition restarts",
    "C2": "kill rests",
    "C3": "campaign-commits; with 5 s of slack",
    "C4": "restarts saw-outage",
    "C5": "restores",
    "C6": "restarts",
    "C7": "failed-guests no_room",
    "C8": "campaign-undone",
    "C9": "slow-drains restores",
    "C10": "saw-late-write",
    "C11": "campaign-full-reads",
    "D1": "restores lost-disks",
    "D2": "export",
    "D3": "lost-disks rests",
    "D4": "prune",
    "D5": "campaign-domains space_is_freed; not frames within a log",
    "D6": "safe",
    "E1": "safe",
    "E2": "members_down",
    "E3": "cordon commits",
    "E4": "report",
    "E5": "hung-disk; with a minute of slack, and not the 10 s",
    "E6": "campaign-commits",
    "E7": "steer",
    "E8": "steered",
    "E9": "steer busy-seconds saw-own-cap",
    "E10": "campaign-dry-runs deadlines obstacles",
    "E11": "report",
    "E12": "group commits",
    "E13": "status one_host_is_too_few",
    "E14": "saw-cpu; not the default's average",
    "E15": "hung-disk; not the naming",
    "E16": "campaign-commits",
    "F1": "group rack-cap cordon faults",
    "F2": "vms commits",
    "F3": "refused repeats",
    "F4": "create",
    "F5": "delete; not of domains",
    "F6": "group",
    "F7": "cordon one_host_is_too_few",
    "F8": "events",
    "F9": "refused saw-outcome",
    "F10": "ready no-majority",
    "F11": "status faults saw-outage",
    "F12": "faults",
    "G1": "store_disks",
    "G2": "saw-wrong-store; not another cluster's",
    "G3": "no-majority no_majority_in_a_drain",
    "G4": "saw-unreadable; only a guest's record",
    "G5": "saw-cut-coordinator saw-slow-leader; with 3 s of slack",
    "H1": "virsh-destroy virsh-migrate",
    "H2": "virsh-suspend domain-commits",
    "H3": "virsh-desc domain-commits",
    "H4": "virsh-autostart lasting_outages",
    "H5": "saw-must-stay; not what a destination lacks",
    "H6": "domains-on-drained-hosts; not the list of inactive ones",
    "H7": "saw-hooks saw-veto",
    "H8": "virsh-label",
    "H9": "saw-checkup saw-trials",
    "H10": "campaign-faults; only that no guest is left held",
    "I1": "saw-stranger saw-handshake",
    "I3": "saw-must-stay; only XML that the source's libvirt runs",
    "I4": "saw-disks; not fingerprints or keys",
    "I5": "saw-revoked saw-rotated",
    "I6": "saw-hostile-guests",
    "J1": "commits; only by A1",
    "J2": "commits",
    "J3": "campaign-commits",
    "J4": "campaign-cancelled-pauses",
    "J5": "campaign-throttles",
    "J6": "campaign-off-rack",
    "J7": "campaign-failed-starts",
    "J8": "campaign-undone",
    "J9": "campaign-slow-disks",
    "J10": "campaign-commits",
    "J11": "campaign-commits",
    "J12": "campaign-commits",
    "K1": "lasting_outages drain_with_power_loss; not firmware variables or TPMs",
    "K2": "lasting_outages reboot_without_gangway",
    "K3": "lose_the_winner",
    "K4": "definition; only the store's copy",
    "K5": "virsh-destroy virsh-migrate; not the naming of silent hosts",
    "L1": "move",
    "L2": "return",
    "L3": "saw-command",
    "L4": "roll_that_stops roll_in_a_storm",
    "L5": "roll_that_stops; not the store's majority",
    "L6": "roll_with_reboots",
    "L7": "saw-separate-racks; not the doctor",
    "L8": "missed-deadlines",
    "L10": "roll_with_reboots",
    "L12": "cancel-roll; not two rolls together",
    "M1": "stage staged_beside_owners",
    "M2": "staged_and_damaged; not a full disk",
    "M3": "staged_calmly",
    "M4": "stage; not that it waits for a drain",
    "M5": "staged_with_restarts",
    "M6": "erasures staged_in_vain; only the erasure",
    "M7": "stage; not with too little disk",
    "M8": "staged-plan staged_calmly; only the rack",
    "M9": "roll_with_reboots roll_that_stops",
    "M10": "staged_calmly; not with two stagings",
    "N1": "moved-definitions definitions_beside_owners definitions_in_a_storm",
    "N2": "saw-definitions",
    "N4": "moved-definitions; not checkpoints, the source's copies or namesakes",
    "Q1": "moved-disks last_lap; only the blocks that the guest uses",
    "Q2": "moved-disks faults_at_handovers; not fencing or a restored store",
    "Q3": "moved-disks drain_with_power_loss last_lap; not a host that is lost for good",
    "Q4": "moved-disks drain_with_power_loss faults_at_handovers",
    "Q5": "chunks calm-drains; only without faults, and not holes",
    "Q6": "moved-disks busy-seconds; by A10",
}


def in_record(s):
    found = Counter({op: len(s.ok(op)) for op in list(s.calls)})
    found.update(fault.do for fault in s.faults)
    found.update(each["theme"] for each in s.r["rounds"])
    found.update(f"virsh-{act['verb']}" for act in s.r.get("acts", ()) if act["ok"])
    found.update(f"saw-{sight['kind']}" for sight in s.r.get("sights", ()))
    kind = "" if s.r["members"] else "domain-"
    found[f"{kind}commits"] = sum(map(len, s.commits.values()))
    found["restarts"] = len(s.restarts)
    lasts = [sightings[-1][1] for sightings in s.sightings.values()]
    spans = [(s.at(d["started_unix_ms"]), d) for d in lasts if d["moves"]["committed"]]
    found.update(
        {
            "requests": len(s.r["calls"]),
            "all-drains": len(lasts),
            "slow-drains": sum(call.args["cap"] <= 2e6 for call in s.ok("drain")),
            "faults": len(s.faults),
            "rests": len(s.r["rests"]),
            "aborts": sum(move.outcome == "ABORTED" for move in s.moves.values()),
            "restores": sum(event.kind == "restored" for event in s.restarts),
            "lost-disks": sum(fault.do in POWER[1:] for fault in s.faults),
            "calm-drains": sum(not s.struck(at - 5, at + d["elapsed_seconds"]) for at, d in spans),
            "busy-seconds": sum(map(len, s.r["uplinks"].values())) // 4,
            "safe": sum(d["safe_to_switch_off"] for each in s.sightings.values() for _, d in each),
            "refused": len(s.calls["refused"]),
            "repeats": sum(bool(call.get("doubts")) for call in s.r["calls"]),
            "failed-guests": len(s.calls["reboot"]),
            "no-majority": sum(c.reply["unconfirmed"] for c in s.ok("status")),
            "missed-deadlines": sum(drain.get("misses_deadline", 0) for drain in lasts),
            "erasures": sum(it.staged >= ERASED for it in s.saw("erasure")),
            "moved-definitions": sum(
                it.after[name].keys() != copies.keys()
                for it in s.saw("definitions")
                for name, copies in it.before.items()
            ),
            "chunks": sum(gang.get("chunks", 0) for gang in s.r["gangs"]),
            "moved-disks": found["domain-commits"] * ("writes" in s.r),
            "domains-on-drained-hosts": len(s.r.get("present", ())),
        }
    )
    return found


def in_campaign(record):
    story = CampaignStory(record)
    drains = [drain.last for drain in story.drains.values()]
    outcomes = Counter(move.outcome for move in story.moves.values())
    found = {
        "requests": len(record.calls),
        "drains": len(drains),
        "faults": len(record.faults),
        "commits": outcomes["COMMITTED"],
        "aborts": outcomes["ABORTED"],
        "undone": len(story.undone()),
        "resends": sum(drain["resent"] for drain in drains),
        "throttles": sum(bool(share) for *_, share in record.slowings),
        "full-reads": sum(drain["moves"].get("read_in_full", 0) for drain in drains),
        "cancelled-pauses": sum(drain["moves"].get("pauses_cancelled", 0) for drain in drains),
        "domains": sum(guest.startswith("linux") for guest in story.commits),
        "dry-runs": len(record.dry_runs),
        "off-rack": sum(event["kind"] == "off_rack" for event in story.events),
        "failed-starts": len(record.dead_copies),
        "slow-disks": sum(fault.do == "slow-disk" for fault in record.faults),
    }
    return Counter({f"campaign-{what}": count for what, count in found.items()})

"""The checker passes an honest record, and catches each way of doctoring it."""

import copy

import pytest

from independent import rules
from independent.record import Batch, Call, Fault, Line, Record
from independent.rules.pages import ZERO

CAP = 8e6  # a million bytes a second
GUEST = "isolated-1"


def honest():
    """One guest leaves r1 between 10 s and 20 s. At 40 s its new host loses power."""
    racks = {f"{rack}-h{host}": rack for rack in ("r1", "r2") for host in (1, 2)}
    record = Record(racks, CAP)
    record.guests[GUEST] = [
        Line(1, "start", "r1-h1", 100, 0, "boot"),
        Line(15, "pause", "r1-h1", 100, 50, "moved"),
        Line(15.2, "resume", "r2-h1", 200, 50, "moved", loaded=True),
        Line(45, "resume", "r2-h2", 300, 50, "moved", loaded=True),
    ]
    record.writers = [[GUEST, 1, 100], [GUEST, 15.3, 200], [GUEST, 45.1, 300]]
    record.proofs = [(GUEST, 60.1, True)]
    record.faults = [Fault("power-loss", ["r2-h1"], 40, 50)]
    record.batches = [Batch(12, "r2-h1", 7, 9, 900_000, ["a", "b"], kept=True)]
    record.uplinks["r2 in"] = [[[t / 10, t / 10, 900_000 * (t > 120)] for t in range(600)]]

    drain = dict(id="d", state="FINISHED", result="DRAINED", places=["r1"], to=[], dedup="RACK")
    drain.update(started_unix_ms=10_000, elapsed_seconds=10, safe_to_switch_off=True, refusals=[])
    drain.update(cap_bits_per_second=CAP, max_pause_us=300_000, resent=0, resent_by_cause={})
    drain.update(moves=dict(committed=1, aborted=0, moving=0), pages=dict(lost_in_flight=0))
    move = dict(id="1", gang="d", guest=GUEST, source="r1-h1", destination="r2-h1")
    move.update(outcome="COMMITTED", opened_unix_ms=11_000, decided_unix_ms=15_300)
    move.update(handed_over_unix_ms=15_100, source_check="CHECKED")
    move.update(stats=dict(pause_us=200_000, cancelled_pause_us=[]))
    vm = dict(name=GUEST, host="r2-h1", epoch=2, image_hosts=["r2-h1", "r2-h2"], group="pair")
    calls = [
        Call("vm create", ["file"], 0, 2, 0, [{"name": GUEST}]),
        Call("drain", ["r1", "--detach"], 10, 10.1, 0, dict(drain, state="RUNNING")),
        Call("drain", ["r1"], 10.1, 20.1, 0, drain),
        Call("drains report", ["d"], 21, 22, 0, {"drain": drain, "moves": [move]}),
        Call("vm list", [], 23, 24, 0, [vm]),
        Call("vm export-image", [GUEST], 25, 26, 0, {"sha256": "moved", "pages": ["a", ZERO]}),
        Call("vm list", [], 55, 56, 0, [dict(vm, host="r2-h2", epoch=3)]),
        Call("drains report", ["d"], 61, 62, 0, {"drain": drain, "moves": [move]}),
        Call("events", [], 63, 64, 0, [dict(subject=GUEST, kind="restored", drain="", actor="")]),
    ]
    record.calls = [copy.deepcopy(call) for call in calls]
    record.calls[1].reply.update(result="UNDECIDED", safe_to_switch_off=False)
    for at, host, pid in ((5, "r1-h1", 100), (60, "r2-h2", 300)):
        vms, processes = [dict(copy.deepcopy(vm), host=host)], {GUEST: [[host, pid]]}
        rest = dict(at=at, vms=vms, processes=processes, daemons={"r1-h1": 1}, exports=[24, 27])
        record.rests.append(rest)
    return record


def change(thing, **values):
    (thing if isinstance(thing, dict) else vars(thing)).update(values)


def line(record, number):
    return record.guests[GUEST][number]


def last(record, verb):
    return record.said(verb)[-1]


def tell(record, **values):
    """Changes the drain, in every reply alike."""
    for call in record.said("drain", "drains report"):
        call.reply.get("drain", call.reply).update(values)
    for call in record.said("drains report"):
        call.status = 0 if call.reply["drain"]["safe_to_switch_off"] else 3


def tell_of_move(record, **values):
    for call in record.said("drains report"):
        call.reply["moves"][0].update(values)


def redirect(record, **values):
    """The guest was first sent to r2-h2."""
    tell(record, moves=dict(committed=1, aborted=0, moving=0, redirected=1))
    first = dict(id="0", gang="d", guest=GUEST, source="r1-h1", destination="r2-h2", successor="1")
    first.update(outcome="REDIRECTED", opened_unix_ms=10_500, decided_unix_ms=11_000)
    for call in record.said("drains report"):
        call.reply["moves"].append(first | values)


def add_line(record, *facts):
    record.guests[GUEST].append(Line(*facts))
    record.guests[GUEST].sort(key=lambda line: line.at)


def send_again(record, kept=True):
    record.batches.append(Batch(13, "r2-h1", 7, 9, 100, ["a"], kept))


def disturb(record):
    record.faults.append(Fault("kill", ["r2-h1"], 12.5, 13))


def send(record, way, at, count):
    record.uplinks[f"r1 {way}"] = [[[t / 10, t / 10, count * (t > 10 * at)] for t in range(600)]]


def reboot(record):
    change(line(record, 3), event="start", loaded=False, writes=0, sha256="boot")
    change(last(record, "events").reply[0], kind="rebooted")


def call(record, verb, at, *arguments):
    record.calls.append(Call(verb, list(arguments), at, at + 0.1, 0))


def split(record):
    """Both racks have hosts to spare, and yet an image has a copy in each."""
    record.racks.update({"r2-h3": "r2", "r3-h1": "r3", "r3-h2": "r3"})
    record.rests[1]["vms"][0]["image_hosts"] = ["r2-h2", "r3-h1"]


def split_after_losses(record, at):
    split(record)
    record.faults.append(Fault("kill", ["r2-h2"], at, at + 1))


def hide_a_resend(record, racks, *struck):
    record.faults.append(Fault("kill", list(struck), 12.5, 13))
    send_again(record)
    tell(record, uncounted_racks=racks)


def cancel_with_an_error(record):
    tell(record, safe_to_switch_off=False, result="CANCELLED")
    change(record.calls[2], status=1)


def drain_twice(record):
    record.calls.append(Call("drains list", [], 21, 22, 0, [dict(record.calls[2].reply, id="e")]))


def mirror_in_a_cordon(record):
    for at, hosts in ((10.2, []), (10.5, ["r1-h1", "r1-h2"])):
        vm = dict(name=GUEST, host="r1-h1", epoch=1, image_hosts=hosts)
        record.calls.append(Call("vm list", [], at, at + 0.1, 0, [vm]))


def copy_in_a_cordon(record, *cordoned, struck="r2-h1"):
    """The guest runs on r2-h1, and a replica of its image appears on r2-h3."""
    record.racks["r2-h3"] = "r2"
    record.faults.append(Fault("kill", [struck], 31, 32))
    drain = dict(record.calls[1].reply, id="e", places=list(cordoned), started_unix_ms=30_000)
    record.calls.append(Call("drain", ["--detach"], 30, 30.1, 0, drain))
    for at, holder in ((30.5, "r2-h1"), (33, "r2-h3")):
        vm = dict(name=GUEST, host="r2-h1", epoch=2, image_hosts=["r2-h2", holder])
        record.calls.append(Call("vm list", [], at, at + 0.1, 0, [vm]))
    record.calls.sort(key=lambda call: call.begin)


def trickle(record):
    for sample in record.uplinks["r2 in"][0]:
        sample[2] += 90_000 * sample[0]


def stall(record):
    add_line(record, 2, "pause", "r1-h1", 100, 5, "early")
    add_line(record, 9, "resume", "r1-h1", 100, 5, "early")


def lose_in_flight(record, reported):
    disturb(record)
    send_again(record, kept=False)
    tell(record, pages=dict(lost_in_flight=reported))


def call_off(record, listed, counted, longest=300):
    tell(record, pause=dict(max_ms=longest))
    add_line(record, 13, "pause", "r1-h1", 100, 40, "early")
    add_line(record, 13.3, "resume", "r1-h1", 100, 40, "early")
    tell_of_move(record, stats=dict(pause_us=200_000, cancelled_pause_us=[300_000] * listed))
    tell(record, moves=dict(committed=1, aborted=0, moving=0, pauses_cancelled=counted))


def refuse(record, *starts, beside=None):
    """A later drain tries the guest for a second from each of those times, and gives up."""
    drain = dict(record.calls[2].reply, id="e", places=["r2"], result="INCOMPLETE")
    drain.update(started_unix_ms=100_000, elapsed_seconds=60, safe_to_switch_off=False)
    tries = [(GUEST, at) for at in starts] + ([("other", beside)] if beside else [])
    drain.update(
        refusals=[dict(guest=GUEST, reason="")],
        moves=dict(committed=0, aborted=len(tries), moving=0),
    )
    facts = dict(
        gang="e", source="r2-h2", destination="r1-h1", outcome="ABORTED", abort_cause="PAUSE"
    )
    moves = [
        dict(facts, id=at, guest=guest, opened_unix_ms=at * 1000, decided_unix_ms=at * 1000 + 1000)
        for guest, at in tries
    ]
    record.calls.append(Call("drains report", ["e"], 161, 162, 3, {"drain": drain, "moves": moves}))


def refuse_on_a_prediction(record, ms, *starts):
    refuse(record, *starts)
    drain = record.calls[-1].reply["drain"]
    drain["max_pause_us"] = 300_000
    drain["refusals"][0]["reason"] = f"its pause needs a limit of at least {ms} ms"


def send_off_rack(record):
    split(record)
    event = dict(kind="off_rack", subject=GUEST, drain="d", unix_ms=19_000, text="goes to r3-h1")
    last(record, "events").reply.append(event)


def copy_across(record, holder):
    """Bytes that no log has, and a report that they are a replica of an image on that host."""
    trickle(record)
    vm = dict(name=GUEST, host="r1-h1", epoch=1, image_hosts=[holder])
    record.calls.append(Call("vm list", [], 8, 9, 0, [vm]))
    for listed in record.said("vm list"):
        listed.reply[0].update(memory_bytes=1 << 20)
    event = dict(kind="off_rack", subject=GUEST, drain="d", unix_ms=11_000, text="goes to r2-h1")
    last(record, "events").reply.append(event)


def leave_another(record):
    refuse(record, *OVERRUNS, 107, 116, 147)
    vm = dict(name="other", host="r2-h1", epoch=1, image_hosts=[])
    record.calls.append(Call("vm list", [], 163, 164, 0, [*last(record, "vm list").reply, vm]))


def refuse_on_a_crash(record):
    refuse(record, *OVERRUNS, 107, 116, 147)
    last(record, "drains report").reply["moves"][-1].update(abort_cause="NO_ROOM")


def stay_off_rack(record):
    record.homecomings.append(
        [70, [dict(name=GUEST, host="r2-h2", image_hosts=["r2-h2", "r1-h1"])]]
    )


def ask_status(record, unconfirmed):
    record.calls.append(Call("status", [], 70, 71, 0, dict(term=9, unconfirmed=False)))
    record.calls.append(Call("status", [], 72, 73, 0, dict(term=8, unconfirmed=unconfirmed)))


def give_a_disk(record):
    record.guests["linux-writable-1"] = record.guests[GUEST][:1] + record.guests[GUEST][3:]


def commit_behind_a_cordon(record):
    drain = dict(record.calls[1].reply, id="e", places=["r2-h1"], started_unix_ms=12_000)
    record.calls.append(Call("drain", ["r2-h1", "--detach"], 12, 12.1, 0, drain))


def slow(record, *shares, **stats):
    record.slowings = [(GUEST, at, pid, share) for at, pid, share in shares]
    tell_of_move(record, stats=dict(pause_us=200_000, cancelled_pause_us=[], **stats))
    tell(record, worst_slowdown=stats.get("throttled", 0))


def lift_a_cordon(record):
    status = dict(term=1, unconfirmed=False, hosts=[dict(name="r1-h1", cordoned=False)])
    record.calls.append(Call("status", [], 30, 31, 0, status))


def undo_the_handover(record):
    """The destination loses power before the commit, and the drain is cancelled."""
    record.faults = [Fault("power-loss", ["r2-h1"], 15.25, 50)]
    record.guests[GUEST][3] = Line(18, "resume", "r1-h1", 100, 50, "moved")
    record.writers[2] = [GUEST, 18.1, 100]
    tell_of_move(record, outcome="ABORTED", decided_unix_ms=17_900)
    tell(record, moves=dict(committed=0, aborted=1, moving=0), safe_to_switch_off=False)
    record.calls = [c for c in record.calls if c.verb in ("vm create", "drains report", "events")]
    tell(record, result="CANCELLED")
    record.calls.insert(
        1, Call("drains cancel", ["d"], 19, 19.1, 0, record.calls[1].reply["drain"])
    )
    record.rests.pop()


def reboot_elsewhere(record):
    change(line(record, 3), host="r2-h2", pid=300)
    reboot(record)


def stats(record, **values):
    tell_of_move(record, stats=dict(pause_us=200_000, cancelled_pause_us=[], **values))


def read_in_the_pause(record, source, destination):
    tell(record, verify_full=True)
    stats(record, pause=dict(source={"read_all": source}, destination={"read_all": destination}))


def give_no_account(record, *faults, at=15.2):
    tell(record, verify_full=True)
    tell_of_move(record, stats=dict(pause_us=0, cancelled_pause_us=[]))
    record.faults += [Fault(do, [host], at, 16) for do, host in faults]


def use_bases_alone(record, count):
    stats(record, pages=dict(shared_bases=count))
    tell_of_move(record, guest="isolated-alone-1")


def commit_slowly(record, at):
    record.faults.append(Fault("slow-disk", ["r2-h1", "r2-h2"], 12, 19))
    tell_of_move(record, decided_unix_ms=1000 * at)


def list_before_the_commit(record, source):
    vm = dict(record.calls[4].reply[0], uncommitted_source=source)
    record.calls.append(Call("vm list", [], 15.21, 15.25, 0, [vm]))


def move_again_too_soon(record):
    for report in record.said("drains report"):
        moves = report.reply["moves"]
        again = dict(id="2", outcome="ABORTED", opened_unix_ms=15_250, handed_over_unix_ms=0)
        moves.append(moves[0] | again)


def answer_late_in_a_group(record, limit):
    record.late_answers.append([GUEST, 15, 15.9])
    call(record, "group set", 0, "isolated", "--max-pause", limit)


def skip_the_check(record, struck):
    tell_of_move(record, source_check="SKIPPED")
    record.faults.append(Fault("partition", [struck], 15.1, 16))


def report_a_restore(record, host, fault=None):
    record.faults += [Fault(fault, [host], 38, 42)] * bool(fault)
    events = last(record, "events").reply
    events.append(dict(events[0], unix_ms=41_000, text=f"on {host}, from its paused instance"))
    events[0].update(unix_ms=44_000, text="on r2-h2, because r2-h1 is off")


def lose_power_after_the_next_rest(record):
    report_a_restore(record, "r1-h2")
    last(record, "events").reply[1].update(unix_ms=46_000)
    record.rests.insert(1, dict(record.rests[1], at=47))
    record.faults.append(Fault("power-loss", ["r1-h2"], 48, 50))


def cancel_before_the_commit(
    record, seconds, reason="its move to r2-h1 is not committed", struck="r2-h2", until=26.9
):
    record.faults.append(Fault("pause", [struck], 15.1, until))
    tell(record, result="CANCELLED", safe_to_switch_off=False, elapsed_seconds=5.1 + seconds)
    tell(record, moves=dict(committed=0, aborted=0, moving=0))
    tell(record, refusals=[dict(guest=GUEST, reason=reason)] * bool(reason))
    tell_of_move(record, decided_unix_ms=27_000)
    record.calls = record.said("vm create", "events") + record.said("drains report")[1:]
    call(record, "drains cancel", 16, "d")


def hold_until(record, end):
    cancel_before_the_commit(record, 11, until=16)
    record.holds.append([GUEST, 15.2, end])


OVERRUNS = (100, 101, 102, 103, 104)

DOCTORINGS = {
    "an abort is called a redirect": (4, lambda r: redirect(r, successor="9")),
    "a redirect with a gap": (4, lambda r: redirect(r, decided_unix_ms=10_600)),
    "a redirect from another rack": (4, lambda r: redirect(r, destination="r1-h2")),
    "a redirect after a handover": (4, lambda r: redirect(r, handed_over_unix_ms=10_900)),
    "a late commit that nobody foretold": (4, lambda r: cancel_before_the_commit(r, 11, "")),
    "no wait for the commit": (37, lambda r: cancel_before_the_commit(r, 9)),
    "a commit left with no cause": (37, lambda r: cancel_before_the_commit(r, 11, struck="r1-h2")),
    "a commit left though it was over": (37, lambda r: cancel_before_the_commit(r, 14)),
    "a commit left long after its fault": (37, lambda r: cancel_before_the_commit(r, 11, until=16)),
    "a commit left after a brief hold": (37, lambda r: hold_until(r, 25)),
    "no account, for a later fault": (48, lambda r: give_no_account(r, ("kill", "r1-h1"), at=15.5)),
    "a restore excused by a later round": (11, lose_power_after_the_next_rest),
    "no account of a pause": (48, give_no_account),
    "no account, for another's fault": (48, lambda r: give_no_account(r, ("kill", "r1-h2"))),
    "no account, for a slow disk": (48, lambda r: give_no_account(r, ("slow-disk", "r1-h1"))),
    "one base of another tenant": (21, lambda r: use_bases_alone(r, 1)),
    "a restore lost to a mere kill": (11, lambda r: report_a_restore(r, "r1-h2", "kill")),
    "a restore that never was": (11, lambda r: report_a_restore(r, "r1-h2")),
    "safe before the commit": (16, lambda r: tell_of_move(r, decided_unix_ms=20_500)),
    "safe after an uncordon": (16, lambda r: call(r, "uncordon", 30, "r1")),
    "a report's status denies safety": (25, lambda r: change(r.calls[3], status=3)),
    "late for its group": (41, lambda r: answer_late_in_a_group(r, "500ms")),
    "committed before a sync": (47, lambda r: commit_slowly(r, 15.9)),
    "listed as committed too soon": (47, lambda r: list_before_the_commit(r, "")),
    "moved again before its commit": (47, move_again_too_soon),
    "full verification at one end": (48, lambda r: read_in_the_pause(r, True, False)),
    "a change left unread": (48, lambda r: stats(r, pause=dict(pages_wrongly_unread=1))),
    "check skipped for nothing": (49, lambda r: skip_the_check(r, "r1-h2")),
    "a missing base": (18, lambda r: stats(r, pages=dict(lacked_bases=1))),
    "other memory": (1, lambda r: change(line(r, 2), sha256="other")),
    "other device state": (1, lambda r: change(line(r, 2), writes=49)),
    "failed proof": (1, lambda r: r.proofs.append((GUEST, 61, False))),
    "outcome flips": (4, lambda r: change(r.calls[7].reply["moves"][0], outcome="ABORTED")),
    "move forgotten": (4, lambda r: r.calls[7].reply["moves"].clear()),
    "wrong totals": (4, lambda r: tell(r, moves=dict(committed=2, aborted=0, moving=0))),
    "a listed pause is not in the totals": (4, lambda r: tell_of_move(r, known_pause_us=7_800_000)),
    "no pause": (5, lambda r: r.guests[GUEST].pop(1)),
    "source resumes too": (5, lambda r: add_line(r, 16, "resume", "r1-h1", 100, 50, "moved")),
    "source writes silently": (5, lambda r: r.writers.append([GUEST, 46, 100])),
    "restarted when cut off": (5, lambda r: change(r.faults[0], do="partition")),
    "runs before the decision": (6, lambda r: tell_of_move(r, handed_over_unix_ms=16_000)),
    "commit with no pause": (6, lambda r: tell_of_move(r, handed_over_unix_ms=14_000)),
    "left paused": (7, lambda r: add_line(r, 50, "pause", "r2-h2", 300, 60, "late")),
    "long pause": (8, stall),
    "aborted but moved": (9, lambda r: tell_of_move(r, outcome="ABORTED", handed_over_unix_ms=0)),
    "undone for no loss": (46, lambda r: tell_of_move(r, outcome="ABORTED")),
    "paused instance not used": (46, lambda r: (undo_the_handover(r), reboot_elsewhere(r))),
    "goes back while it runs": (5, lambda r: (undo_the_handover(r), r.faults.clear())),
    "goes back changed": (13, lambda r: (undo_the_handover(r), change(line(r, 3), writes=51))),
    "goes back in silence": (11, lambda r: (undo_the_handover(r), r.calls[-1].reply.clear())),
    "another host lost power": (9, lambda r: change(r.faults[0], hosts=["r1-h2"])),
    "two processes": (10, lambda r: r.rests[1]["processes"][GUEST].append(["r1-h1", 100])),
    "lost guest": (10, lambda r: change(r.rests[1], vms=[], processes={})),
    "never heals": (10, lambda r: r.troubles.append([70, "still waiting"])),
    "silent restore": (11, lambda r: last(r, "events").reply.clear()),
    "list goes back": (12, lambda r: change(last(r, "vm list").reply[0], epoch=1)),
    "restored from another image": (13, lambda r: change(line(r, 3), sha256="boot")),
    "rebooted despite an image": (13, reboot),
    "wrong export": (14, lambda r: change(last(r, "vm export-image").reply, sha256="boot")),
    "one copy": (15, lambda r: r.rests[1]["vms"][0]["image_hosts"].pop()),
    "copies in two racks": (15, split),
    "two racks, though never short of hosts": (15, lambda r: split_after_losses(r, 25)),
    "copy left behind": (16, lambda r: r.calls[4].reply[0]["image_hosts"].append("r1-h2")),
    "guest comes back": (16, lambda r: change(line(r, 3), host="r1-h2")),
    "image out of reach": (16, lambda r: change(last(r, "vm export-image"), status=1)),
    "image vanishes": (17, lambda r: change(last(r, "vm export-image"), status=2)),
    "prune ignored": (17, lambda r: call(r, "image prune", 22, GUEST)),
    "crosses twice": (18, send_again),
    "zero page": (19, lambda r: r.batches[0].pages.append(ZERO)),
    "resend hidden": (20, lambda r: (disturb(r), send_again(r))),
    "resend hidden behind one failure": (20, lambda r: hide_a_resend(r, ["r2"], "r2-h1")),
    "resend hidden behind another rack": (20, lambda r: hide_a_resend(r, ["r1"], *r.racks)),
    "resend hidden though its source lives": (
        20,
        lambda r: hide_a_resend(r, ["r2"], "r2-h1", "r2-h2"),
    ),
    "neither resent nor lost in flight": (20, lambda r: lose_in_flight(r, 0)),
    "uncounted with no fault": (20, lambda r: tell(r, uncounted_racks=["r2"])),
    "resend invented": (20, lambda r: (disturb(r), tell(r, resent=1, resent_by_cause={"x": 1}))),
    "resend with no cause": (20, lambda r: (disturb(r), send_again(r), tell(r, resent=1))),
    "isolation broken": (21, lambda r: change(r.batches[0], tenant=0)),
    "pages for no drain": (22, lambda r: r.batches.append(Batch(30, "r2-h1", 8, 0, 9, ["c"]))),
    "one gang as two": (22, lambda r: r.batches.append(Batch(13, "r2-h1", 8, 9, 9, ["a"]))),
    "unlogged bytes": (22, trickle),
    "unlogged bytes, blamed on a copy that could stay": (22, lambda r: copy_across(r, "r2-h2")),
    "over the cap": (23, lambda r: send(r, "out", 12, 1_000_001)),
    "over the cap with no drain": (23, lambda r: send(r, "in", 50, 1_000_001)),
    "over the rack's cap": (23, lambda r: call(r, "rack set-cap", 3, "r2", "4Mbps")),
    "success when unsafe": (25, lambda r: tell(r, safe_to_switch_off=False)),
    "wrong status": (25, cancel_with_an_error),
    "gives up": (26, lambda r: tell(r, result="INCOMPLETE")),
    "leaves a guest that it did not refuse": (26, leave_another),
    "cancels itself": (26, lambda r: tell(r, result="CANCELLED")),
    "finished drain changes": (27, lambda r: change(r.calls[7].reply["drain"], resent=1)),
    "wrong rack": (28, lambda r: tell(r, to=["r3"])),
    "into a cordon": (28, lambda r: tell(r, places=["r1", "r2-h1"])),
    "commit behind a cordon": (28, commit_behind_a_cordon),
    "pause ignored": (29, lambda r: call(r, "drains pause", 10.2, "d")),
    "group on one host": (30, lambda r: r.rests[1]["vms"].append(dict(r.rests[1]["vms"][0]))),
    "daemon crashes": (31, lambda r: change(r.rests[1], daemons={})),
    "create returns early": (32, lambda r: change(r.calls[0], end=0.5)),
    "delete ignored": (32, lambda r: call(r, "vm delete", 57, GUEST)),
    "a repeat starts another drain": (33, drain_twice),
    "mirror in a cordon": (34, mirror_in_a_cordon),
    "copy in a cordon, though its guest is not": (34, lambda r: copy_in_a_cordon(r, "r2-h3")),
    "copy in a cordon, though none was lost": (
        34,
        lambda r: copy_in_a_cordon(r, "r2-h1", "r2-h3", struck="r1-h1"),
    ),
    "copy in a cordon, though no holder was struck": (
        34,
        lambda r: copy_in_a_cordon(r, "r2-h1", "r2-h3", struck="r2-h3"),
    ),
    "drain forgotten": (35, lambda r: r.calls.append(Call("drains list", [], 70, 71, 0, []))),
    "guest forgotten": (35, lambda r: r.calls[4].reply.clear()),
    "earlier term": (35, lambda r: ask_status(r, unconfirmed=False)),
    "pause not owned up to": (36, lambda r: call_off(r, 0, 0)),
    "pause listed but not counted": (36, lambda r: call_off(r, 1, 0)),
    "pause left out of the figures": (36, lambda r: call_off(r, 1, 1, longest=200)),
    "refused too soon": (37, lambda r: refuse(r, *OVERRUNS[1:], 107, 116, 147)),
    "refused for a pause that fits": (37, lambda r: refuse_on_a_prediction(r, 300)),
    "refused on a brief prediction": (37, lambda r: refuse_on_a_prediction(r, 301, 155)),
    "refused with no rest": (37, lambda r: refuse(r, *OVERRUNS, 107, 116, 140)),
    "refused in company": (37, lambda r: refuse(r, *OVERRUNS, 107, 116, 147, beside=116.5)),
    "refused on a trial that did not overrun": (37, refuse_on_a_crash),
    "restored over a disk": (38, give_a_disk),
    "off-rack in silence": (39, lambda r: (split(r), r.racks.pop("r2-h3"))),
    "off-rack for good": (39, stay_off_rack),
    "committed to a dead copy": (40, lambda r: r.dead_copies.append((GUEST, "r2-h1", 12, True))),
    "committed after an overrun": (41, lambda r: r.late_answers.append((GUEST, 15.01, 15.6))),
    "throttled in silence": (42, lambda r: slow(r, (13, 100, 0.5), (15, 100, 0))),
    "throttled for good": (42, lambda r: slow(r, (46, 300, 0.5))),
    "cordon lifts itself": (43, lift_a_cordon),
    "order not logged": (44, lambda r: tell(r, started_by="alice")),
    "dry run cordons": (45, lambda r: r.dry_runs.append([8, {"cordons": []}, {"cordons": ["r1"]}])),
}

ALLOWED = {
    "a redirect": redirect,
    "a commit after its drain": lambda r: cancel_before_the_commit(r, 11),
    "a commit left while its guest is held": lambda r: hold_until(r, 26.9),
    "no account by a source that was killed": lambda r: give_no_account(r, ("kill", "r1-h1")),
    "a restore on a host that was off": lambda r: report_a_restore(r, "r2-h1"),
    "in time for its group": lambda r: answer_late_in_a_group(r, "1000ms"),
    "committed after a slow sync": lambda r: commit_slowly(r, 16.2),
    "listed as uncommitted": lambda r: list_before_the_commit(r, "r1-h1"),
    "full verification": lambda r: read_in_the_pause(r, True, True),
    "no check by a source that is unreachable": lambda r: skip_the_check(r, "r1-h1"),
    "nothing changed": lambda r: None,
    "restored from the paused instance": undo_the_handover,
    "reboot after a prune": lambda r: (reboot(r), call(r, "image prune", 30, GUEST)),
    "batch never kept": lambda r: lose_in_flight(r, 1),
    "no room for a copy in the rack": lambda r: (send_off_rack(r), r.racks.pop("r2-h3")),
    "two hosts away at once": lambda r: (split_after_losses(r, 45), send_off_rack(r)),
    "a count that says it is short": lambda r: hide_a_resend(r, ["r2"], "r1-h1", "r2-h1", "r2-h2"),
    "a status that says it may be old": lambda r: ask_status(r, unconfirmed=True),
    "a lost copy in its guest's cordon": lambda r: copy_in_a_cordon(r, "r2-h1", "r2-h3"),
    "a copy that crosses to empty a host": lambda r: copy_across(r, "r1-h2"),
    "a pause cancelled": lambda r: call_off(r, 1, 1),
    "a refusal on a lasting prediction": lambda r: refuse_on_a_prediction(r, 301),
    "a refusal on evidence": lambda r: refuse(r, *OVERRUNS, 107, 116, 147),
    "throttled, with a reason": lambda r: slow(
        r, (13, 100, 0.5), throttled=0.5, throttle_reason="writes"
    ),
    "exactly the cap": lambda r: send(r, "out", 12, 1_000_000),
    "another tenant's page": lambda r: r.batches.append(Batch(13, "r2-h1", 7, 0, 9, ["a"], True)),
}


@pytest.mark.parametrize("name", ALLOWED)
def test_what_is_allowed_passes(name):
    record = honest()
    ALLOWED[name](record)
    assert rules.check(record) == []


@pytest.mark.parametrize("name", DOCTORINGS)
def test_a_doctored_record_is_caught(name):
    promise, doctor = DOCTORINGS[name]
    record = honest()
    doctor(record)
    assert promise in {violation.promise for violation in rules.check(record)}

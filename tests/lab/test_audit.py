"""The audit passes a true record, and catches each violation that is planted in one."""

import hashlib
from dataclasses import replace
from pathlib import Path

import numpy
import pytest
from gangway_lab import arrivals, scenario
from gangway_lab.audit import cap, history, outcome, pages
from gangway_lab.audit.record import Record

DEMO = scenario.load(Path(__file__).parents[2] / "scenarios/demo.toml")
GUEST = "web-0001"
SOURCE, FIRST, SECOND = "r01-h01", "r02-h01", "r02-h02"
S = 10**9


def line(event, host, seconds, writes, **more):
    pid = int(host[2] + host[-1])
    return dict(
        event=event, host=host, pid=pid, monotonic_ns=int(seconds * S), writes=writes, **more
    )


def event(kind, seconds, **fields):
    return {"event": kind, "ns": int(seconds * S), **fields}


def power_off(host, seconds):
    return event("power-off", seconds, hosts=[host], since_ns=int(seconds * S))


def struck(do, host, seconds):
    return event("struck", seconds, do=do, target=host, hosts=[host])


START = line("start", SOURCE, 0, 0)
PAUSE = line("pause", SOURCE, 2, 50)
ARRIVE = line("resume", FIRST, 2.04, 50, loaded=True)
MOVED = [START, PAUSE, ARRIVE]


def follow(lines, *events):
    return history.follow(Record(DEMO, list(events), {GUEST: lines}), GUEST)


def test_an_abort_a_move_and_a_restore_are_told_apart():
    aborted = [line("pause", SOURCE, 1, 20), line("resume", SOURCE, 1.5, 20, loaded=False)]
    restored = line("resume", SECOND, 9, 50, loaded=True)
    found = follow([START, *aborted, PAUSE, ARRIVE, restored], power_off(FIRST, 5))
    assert (found.violations, len(found.moves), found.restored) == ([], 1, 1)
    assert [(p["outcome"], round(p["ms"])) for p in found.pauses] == [
        ("aborted", 500),
        ("committed", 40),
    ]


def test_a_guest_without_an_image_may_be_rebooted():
    found = follow([START, line("start", FIRST, 9, 0)], power_off(SOURCE, 5))
    assert (found.violations, found.rebooted) == ([], 1)


@pytest.mark.parametrize(
    "lines, events, complaint",
    [
        ([START, ARRIVE], [], "two places"),
        ([*MOVED, line("resume", SOURCE, 3, 50, loaded=False)], [], "after a later copy"),
        ([*MOVED, line("resume", SOURCE, 9, 50)], [power_off(FIRST, 5)], "after a later copy"),
        ([START, PAUSE, ARRIVE | {"writes": 49}], [], "with writes 50"),
        ([START, PAUSE | {"sha256": "a"}, ARRIVE | {"sha256": "b"}], [], "with sha256 a"),
        ([START, PAUSE, line("start", FIRST, 9, 0)], [], "had kept its power"),
        ([*MOVED, line("resume", SECOND, 4, 50, loaded=True)], [power_off(FIRST, 5)], "two places"),
        ([*MOVED, line("resume", SECOND, 9, 40, loaded=True)], [power_off(FIRST, 5)], "writes 50"),
        ([*MOVED, line("start", SECOND, 9, 0)], [power_off(FIRST, 5)], "had a safe image"),
    ],
)
def test_planted_in_a_guests_log(lines, events, complaint):
    assert complaint in " ".join(follow(lines, *events).violations)


def follow_uncommitted(lines, *events):
    move = dict(guest=GUEST, source=SOURCE, destination=FIRST, handed_over_unix_ms=1)
    drains = [{"moves": [move | {"outcome": "ABORTED"}]}]
    return history.follow(Record(DEMO, list(events), {GUEST: lines}, drains=drains), GUEST)


BACK = line("resume", SOURCE, 9, 50, loaded=False)
ONWARD = [line("pause", FIRST, 6, 70), line("resume", SECOND, 7, 70, loaded=True)]
ANEW = line("start", SECOND, 9, 0)


def test_an_uncommitted_move_may_end_at_its_source_or_if_that_is_lost_too_in_a_reboot():
    found = follow_uncommitted([*MOVED, BACK], power_off(FIRST, 5))
    assert (found.violations, found.moves, found.restored) == ([], [], 1)
    for lines in (MOVED, [START, PAUSE]):
        found = follow_uncommitted([*lines, ANEW], power_off(FIRST, 5), power_off(SOURCE, 5))
        assert (found.violations, found.moves, found.rebooted) == ([], [], 1)


@pytest.mark.parametrize(
    "lines, events, complaint",
    [
        (MOVED, [], "is reported aborted"),
        ([*MOVED, *ONWARD], [power_off(FIRST, 20)], "is reported aborted"),
        ([*MOVED, BACK], [], "two places"),
        ([*MOVED, BACK | {"writes": 51}], [power_off(FIRST, 5)], "with writes 50"),
        ([*MOVED, ANEW], [power_off(FIRST, 5)], "had its paused instance"),
        ([START, PAUSE, ANEW], [power_off(FIRST, 5)], "had its paused instance"),
        ([START, PAUSE, ANEW], [], "had kept its power"),
    ],
)
def test_planted_in_an_uncommitted_move(lines, events, complaint):
    assert complaint in " ".join(follow_uncommitted(lines, *events).violations)


def final_check(lines, alive, proof=True, listed=FIRST, faults=()):
    vms = {GUEST: {"host": listed, "state": "running"}}
    events = [
        *faults,
        event("returned", 5, status=0),
        event("final_check", 6, vms=vms, copies={GUEST: alive}),
    ]
    proofs = [] if proof is None else [lines[-1] | {"event": "proof", "ok": proof}]
    return " ".join(
        outcome.check_final_state(Record(DEMO, events, {GUEST: lines}, {GUEST: proofs}))
    )


@pytest.mark.parametrize(
    "host, is_excused", [(SOURCE, True), (FIRST, True), (SECOND, False), ("control-1", False)]
)
def test_a_lasting_fault_excuses_only_the_guests_of_its_host(host, is_excused):
    said = final_check(MOVED, [ARRIVE, START], faults=[struck("kill", host, 1)])
    assert (said == "") if is_excused else ("left with copies" in said)


def test_planted_in_the_final_check():
    assert final_check(MOVED, [ARRIVE]) == ""
    assert "is lost" in final_check(MOVED, [])
    assert "is corrupt" in final_check(MOVED, [ARRIVE], proof=False)
    assert "no proof" in final_check(MOVED, [ARRIVE], proof=None)
    assert "left with copies" in final_check(MOVED, [ARRIVE, START])
    assert "is listed as running on r02-h02" in final_check(MOVED, [ARRIVE], listed=SECOND)
    assert "left paused" in final_check([*MOVED, line("pause", FIRST, 4, 60)], [ARRIVE])
    assert "reported empty" in final_check([START], [START], listed=SOURCE)


def test_a_move_that_is_reported_aborted_must_not_have_happened():
    drain = {"moves": [{"id": "7", "guest": GUEST, "outcome": "ABORTED"}]}
    found = outcome.check_decisions(Record(DEMO, [], drains=[drain]), {GUEST: follow(MOVED)})
    assert "moved 1 times, but 0" in " ".join(found)


def test_slowdown_is_the_worst_five_seconds():
    shares = [(1, 0.5), (2, 0), (10, 0.2), (14, 0.4), (15, 0)]
    held = [line("held", SOURCE, at, 0, share=share) for at, share in shares]
    record = Record(DEMO, [event("final_check", 30)], side_logs={GUEST: held})
    assert history.worst_slowdown(record, GUEST) == pytest.approx((4 * 0.2 + 0.4) / 5)


def batch(tmp_path, host, contents, kept=True, tenant=0, seconds=2, synced=False):
    """Through the log's own format."""
    digests = b"".join(hashlib.sha256(content).digest() for content in contents)
    data = arrivals.HEADER.pack(1, len(contents), 9, 1000, seconds * S, 1, tenant) + digests
    data += arrivals.HEADER.pack(2, 0, 9, 1000, seconds * S, 1, tenant) * kept
    data += arrivals.HEADER.pack(3, 0, 9, 1000, seconds * S, 1, tenant) * synced
    (tmp_path / "arrivals").write_bytes(data)
    return arrivals.read(tmp_path / "arrivals", host)[0]


def check_pages(batches, *faults, resent=0, lost=0, dedup="rack", uncounted=()):
    events = [event("command", 1, dedup=dedup), *faults]
    drain = {"resent": resent, "uncounted_racks": uncounted, "pages": {"lost_in_flight": lost}}
    record = Record(DEMO, events, drains=[{"drain": drain}])
    return " ".join(pages.check(record, batches, pages.tally(record, batches)))


def test_planted_in_the_arrivals(tmp_path):
    first, again = batch(tmp_path, FIRST, [b"a", b"b"]), batch(tmp_path, SECOND, [b"b", b"c"])
    unkept = batch(tmp_path, FIRST, [b"b"], kept=False)
    fault = struck("kill", FIRST, 2)
    assert check_pages([first, batch(tmp_path, "r03-h01", [b"a"])]) == ""
    assert check_pages([first, batch(tmp_path, SECOND, [b"a"], tenant=5)]) == ""
    assert check_pages([first, again], dedup="host") == ""
    assert "nothing failed" in check_pages([first, again], resent=1)
    assert "nothing failed" in check_pages([first, first], dedup="host")
    assert check_pages([first, again], fault, resent=1) == ""
    assert "only 0 are reported" in check_pages([first, again], fault)
    assert "2 resends are reported" in check_pages([first, again], fault, resent=2)
    assert check_pages([unkept, again], fault, resent=1) == ""
    assert check_pages([unkept, again], fault, lost=1) == ""
    assert check_pages([unkept, again], fault, struck("kill", SOURCE, 2)) == ""
    assert "no source was struck" in check_pages([unkept, again], fault)
    too_late = [event("returned", 5, status=0), struck("kill", SOURCE, 6)]
    assert "no source was struck" in check_pages([unkept, again], fault, *too_late)
    assert "never kept" in check_pages([unkept], struck("kill", SECOND, 2))
    assert "lost_in_flight, and nothing failed" in check_pages([first], lost=1)
    assert "zero pages" in check_pages([batch(tmp_path, FIRST, [bytes(4096)])])
    assert "before the command" in check_pages([batch(tmp_path, FIRST, [b"a"], seconds=0)])


def test_the_last_pages_of_a_host_whose_neighbours_are_all_out_have_no_mirror(tmp_path):
    def out(hosts, at=2, until=9):
        for host in hosts:
            yield struck("partition", host, at)
            yield event("undone", until, do="partition", hosts=[host])

    neighbours = [host for host in DEMO.racks["r02"].hosts if host != FIRST]
    unkept = batch(tmp_path, FIRST, [b"a"], kept=False, seconds=20)
    assert check_pages([unkept], *out(neighbours, until=21)) == ""
    assert "never kept" in check_pages([unkept], *out(neighbours[1:], until=21))
    assert "never kept" in check_pages([unkept], *out(neighbours))
    assert "never kept" in check_pages([unkept], *out(neighbours, at=22, until=30))
    later = batch(tmp_path, FIRST, [b"b"], kept=False, seconds=26)
    assert "1 pages reached" in check_pages([unkept, later], *out(neighbours, until=30))
    # They still count as duplicates.
    earlier = batch(tmp_path, SECOND, [b"a"], seconds=1)
    assert "reached a rack again" in check_pages([earlier, unkept], *out(neighbours, until=21))


def test_a_short_count_needs_all_three_witnesses_out_an_unsynced_batch_and_an_admission(tmp_path):
    unsynced, synced = batch(tmp_path, FIRST, [b"a"]), batch(tmp_path, FIRST, [b"a"], synced=True)
    three = [struck("power-loss", host, 2) for host in (SOURCE, FIRST, SECOND)]
    assert check_pages([unsynced, synced], *three, uncounted=["r02"]) == ""
    assert "unexplained" in check_pages([unsynced, synced], *three)
    assert "unexplained" in check_pages([unsynced, synced], *three[:2], uncounted=["r02"])
    assert "unexplained" in check_pages([synced, synced], *three, uncounted=["r02"])
    # A source that stays up knows at least that the page was on its way.
    assert "unexplained" in check_pages([unsynced, synced], *three[1:], uncounted=["r02"])
    assert check_pages([unsynced, synced], *three[1:], uncounted=["r02"], lost=1) == ""


@pytest.mark.parametrize("do", ["pause", "partition", "one-way"])
@pytest.mark.parametrize("kept, complaint", [(False, "never kept"), (True, "unexplained")])
def test_a_host_that_wakes_as_the_drain_ends_reads_what_its_socket_held(
    tmp_path, do, kept, complaint
):
    late = batch(tmp_path, FIRST, [b"a"], kept=kept, seconds=9)
    batches = [batch(tmp_path, SECOND, [b"a"], seconds=5), late]

    def complaints(
        do=do, host=FIRST, ended=9.03, lost=1, lines=MOVED, took=7.9, more=(), racks=("r02",)
    ):
        fault = [struck(do, host, 3), event("undone", 8.99, do=do, hosts=[host])]
        events = [event("command", 1), *fault, *more, event("returned", ended, status=0)]
        drain = {"uncounted_racks": racks, "pages": {"lost_in_flight": lost}}
        drain["elapsed_seconds"] = took
        record = Record(DEMO, events, {GUEST: lines}, drains=[{"drain": drain}])
        return " ".join(pages.check(record, batches, pages.tally(record, batches)))

    assert complaints() == ""
    assert "only 0 are reported" in complaints(lost=0)
    if kept:
        assert complaint in complaints(took=8.02)  # so the count had to include it
        assert complaint in complaints(lost=0, more=[struck("kill", SOURCE, 4)])
    assert complaint in complaints(racks=())
    assert complaint in complaints(host=SECOND)
    assert complaint in complaints(do="kill")
    assert complaint in complaints(ended=20)
    took_part_again = [START, line("pause", SOURCE, 10, 50), line("resume", FIRST, 11, 50)]
    assert complaint in complaints(ended=12, lines=took_part_again)


def test_a_count_is_called_exact_only_if_it_has_every_duplicate(tmp_path):
    batches = [batch(tmp_path, FIRST, [b"a"], kept=False), batch(tmp_path, SECOND, [b"a"])]

    def complaints(**drain):
        drain |= {"state": "FINISHED", "pages": {"lost_in_flight": 1}}
        events = [event("command", 1), struck("kill", FIRST, 2), struck("kill", SOURCE, 2)]
        record = Record(DEMO, events, drains=[{"drain": drain}])
        return " ".join(pages.check(record, batches, pages.tally(record, batches)))

    assert "called exact" in complaints()
    assert complaints(resent=1) == complaints(uncounted_racks=["r02"]) == ""


def test_a_restore_may_cross_the_core_only_if_its_rack_had_no_room():
    def allowed(host, *lost, before=MOVED):
        faults = [struck("power-loss", name, 3) for name in lost]
        logs = {GUEST: [*before, line("resume", host, 9, 50, loaded=True)]}
        move = {"guest": GUEST, "source": SOURCE, "destination": FIRST, "outcome": "COMMITTED"}
        drain = {"moves": [move]}
        events = [event("command", 1), *faults, event("returned", 10)]
        return pages.reconcile(Record(DEMO, events, logs, drains=[drain]), [], 0)["allowed_bytes"]

    rack = DEMO.racks["r02"].hosts
    assert allowed("r03-h01", FIRST) == allowed(SECOND, FIRST)
    assert allowed("r03-h01", *rack) > allowed(SECOND, *rack)
    never_resumed = [each for each in MOVED if each["host"] == SOURCE]
    assert allowed("r03-h01", FIRST, before=never_resumed) == allowed(SECOND, FIRST)
    assert allowed("r03-h01", *rack, before=never_resumed) > allowed(SECOND, *rack)


@pytest.mark.parametrize("kernel, complaint", [(999, "more than"), (10**8, "outside the logs")])
def test_the_logs_must_account_for_the_kernels_bytes(tmp_path, kernel, complaint):
    record = Record(DEMO, [event("command", 1), event("returned", 5)], drains=[{}])
    accounting = pages.reconcile(record, [batch(tmp_path, FIRST, [b"a"])], kernel)
    assert complaint in " ".join(pages.check_accounting(record, accounting))


def sampled(bytes_by, lateness_ns):
    """A sampler that wakes late, and is then held up between reading its clock and the counter."""
    random = numpy.random.default_rng(1)
    before = numpy.arange(500) * 9_990_000 + random.integers(0, lateness_ns, 500)
    read = before + random.integers(0, lateness_ns, 500)
    return {("r01", "out"): cap.Series(before, bytes_by(read / S).astype(int), read + 1000)}


@pytest.mark.parametrize("lateness_ns", [100_000, 4_000_000])
def test_jitter_neither_invents_an_excess_nor_hides_one(lateness_ns):
    record, full = Record(DEMO, []), DEMO.cap / 8
    steady = sampled(lambda t: t * full * 0.9999, lateness_ns)
    assert not list(cap.check(record, steady))
    at_least, at_most = cap.peak_over_cap(record, steady)
    assert 0.998 < at_least <= 0.9999 <= at_most
    burst = sampled(lambda t: t * full * 0.95 + (t > 2) * full * 0.055, lateness_ns)
    assert "times the cap" in " ".join(cap.check(record, burst))


DOMAINS = scenario.load(Path(__file__).parents[2] / "scenarios/demo-libvirt.toml")
DOMAIN = DOMAINS.guests[0].name


def with_autostart(value):
    guest = DOMAINS.guests[0]
    family = replace(guest.family, hardware=replace(guest.family.hardware, autostart=value))
    return replace(DOMAINS, guests=[replace(guest, family=family)])


def test_planted_in_a_domains_log():
    def complaints(last, *events, fleet=with_autostart(False)):
        record = Record(fleet, [power_off(FIRST, 5), *events], {DOMAIN: [*MOVED, last]})
        return " ".join(history.follow(record, DOMAIN).violations)

    at_home = line("start", FIRST, 9, 0) | {"pid": 7}
    power_on = event("power-on", 6, hosts=[FIRST])
    assert complaints(at_home, power_on, fleet=with_autostart(True)) == ""
    assert complaints(at_home, power_on, event("virsh-start", 8, guest=DOMAIN, host=FIRST)) == ""
    assert "nor by autostart" in complaints(at_home, power_on)
    assert "nor by autostart" in complaints(ANEW, power_on, fleet=with_autostart(True))
    assert "earlier memory" in complaints(line("resume", SECOND, 9, 50, loaded=True))


def test_planted_in_a_domains_definitions():
    def complaints(hosts, alive=(ARRIVE,), dead=(), autostart=True, listed="running"):
        found = {
            "vms": {DOMAIN: {"host": FIRST, "state": listed}},
            "copies": {DOMAIN: alive},
            "definitions": {DOMAIN: dict.fromkeys(hosts, {"autostart": autostart})},
            "off": [SOURCE, *dead],
        }
        events = [struck("power-loss", host, 4) for host in dead]
        events += [event("returned", 5, status=0), event("final_check", 6, **found)]
        proofs = {DOMAIN: [ARRIVE | {"event": "proof", "ok": True}]}
        return " ".join(outcome.check_final_state(Record(DOMAINS, events, {DOMAIN: MOVED}, proofs)))

    assert complaints([FIRST]) == ""
    assert "defined on no host" in complaints([])
    assert "no definition there" in complaints([SECOND])
    assert "autostart" in complaints([FIRST], autostart=False)
    assert f"defined on {SOURCE} and {FIRST}" in complaints([SOURCE, FIRST])
    assert complaints([SOURCE, FIRST], dead=[SOURCE]) == ""
    assert "is lost" in complaints([FIRST], alive=[])
    assert complaints([FIRST], alive=[], dead=[FIRST], listed="unknown") == ""
    assert "its host is off" in complaints([FIRST], alive=[], dead=[FIRST])
    assert "is lost" in complaints([FIRST, SECOND], alive=[], dead=[FIRST], listed="unknown")

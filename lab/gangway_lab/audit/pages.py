"""Counts the pages that crossed more than once, and checks that none can have crossed unlogged."""

import collections
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy

from ..arrivals import ZERO_PAGE, Batch
from ..units import PAGE, SECOND_NS, format_bytes
from .record import Record

_CHUNK = 64 << 10
_ZERO_PAGE = numpy.frombuffer(ZERO_PAGE, numpy.uint64)[0]

# What may enter the racks besides the logged batches.
_HEADERS = 0.03  # of those: TLS, TCP, IP and Ethernet, and acknowledgements
_FOR_EACH_OFFER = 12
_FOR_EACH_REPEATED_OFFER = 64  # the outline of the old page, against which a delta is made
_FOR_EACH_DISK_CALL = 600  # its envelopes and packets, both ways, and a share of a seal
_FOR_EACH_MOVE = 48_000  # connections, control messages and device state
_FOR_EACH_BYTE_RESTORED = 2  # in another rack: whole frames cross, with other guests' pages in them
_FOR_EACH_GUEST = 4_000  # surveys, orders and records
_FOR_EACH_RACK_SECOND = 4_000  # directions and heartbeats
_FOR_EACH_BUSY_RACK_SECOND = 40_000  # grants
_FOR_EACH_HOST_SECOND = 200
_CAP_SECONDS_FOR_EACH_FAULT = 0.5  # what was on its way to a host that failed, and retransmissions
_RETURN_NS = 10 * SECOND_NS  # until a host that was struck is surely believed in again
_ALONE_NS = 5 * SECOND_NS  # until a host has missed its last mirror, and has synced by itself
_HOLD_BYTES_BACK = ("pause", "partition", "one-way")  # in sockets, until the fault is undone


@dataclass
class ResendCount:
    crossed: int = 0
    zero: int = 0
    resent: int = 0  # among the batches that were kept
    resent_at_most: int = 0  # among all
    excused: int = 0  # of `resent`: those that a rack may have lost all record of
    in_doubt: int = 0  # pages of batches that arrived, but were not logged as kept


def tally(record, batches):
    """Duplicates are counted within each gang, isolated tenant, and scope of deduplication."""
    dedup = record.last("command").get("dedup", "rack")
    is_staged = bool(record.last("stage"))
    groups, result = collections.defaultdict(list), ResendCount()
    for batch in batches:
        scope = batch.host if dedup == "host" else record.scenario.rack_of(batch.host)
        gang = 0 if is_staged else batch.gang  # a staging is of its drain's, whatever it says
        groups[gang, scope, batch.tenant].append(batch)
        result.crossed += batch.pages
        result.in_doubt += 0 if batch.kept else batch.pages
    uncounted, admitted = _uncounted_racks(record), _admitted_racks(record)
    too_late = 0
    for group in groups.values():
        names = _sorted_names(group)
        kept = [batch for batch in group if batch.kept]
        result.zero += int((names == _ZERO_PAGE).sum())
        result.resent_at_most += _repeats(names)
        resent = _repeats(names if len(kept) == len(group) else _sorted_names(kept))
        result.resent += resent
        rack = record.scenario.rack_of(group[0].host)
        if rack in admitted:
            recorded = [b for b in kept if b.synced or rack not in uncounted]
            in_time = [b for b in recorded if not _missed_the_count(record, b)]
            on_record = _repeats(_sorted_names(recorded))
            result.excused += resent - on_record
            too_late += on_record - _repeats(_sorted_names(in_time))
    result.excused += min(too_late, record.claimed_pages("lost_in_flight"))
    if _sources_stayed(record):
        result.excused = min(result.excused, record.claimed_pages("lost_in_flight"))
    return result


def _struck_before_the_count(record):
    """What strikes after the only drain has ended cannot have made its count short."""
    returned, faults = record.last("returned"), record.faults()
    if returned.get("status") == 0 and len(record.drains) == 1:
        faults = [fault for fault in faults if fault["ns"] <= returned["ns"] + record.skew_ns]
    return {host for fault in faults for host in fault["hosts"]}


def _sources_stayed(record):
    """If so they know all that they sent, whatever befell the destinations."""
    scenario = record.scenario
    sources = {move["source"] for drain in record.drains for move in drain.get("moves", [])}
    racks = {scenario.rack_of(host) for host in sources} | set(scenario.drained)
    struck = _struck_before_the_count(record)
    return not any(struck.intersection(scenario.racks[rack].hosts) for rack in racks)


def _was_held_back(record: Record, batch: Batch) -> bool:
    """Whether a fault kept the batch from its host until that was too late to rejoin the drain.

    A batch has the time at which it is read, and so a later one than the end of such a fault."""
    ended = record.last("returned").get("ns", math.inf)
    return any(
        fault["do"] in _HOLD_BYTES_BACK
        and batch.host in fault["hosts"]
        and fault["until"] <= batch.ns + SECOND_NS  # the lab notes an undoing afterwards
        and ended <= fault["until"] + _RETURN_NS
        for fault in record.faults()
    ) and not any(
        line["host"] == batch.host and line["event"] == "resume"
        for lines in record.logs.values()
        for last, line in zip(lines, lines[1:])
        if last["monotonic_ns"] > batch.ns
    )


def _missed_the_count(record: Record, batch: Batch) -> bool:
    """Whether it was held back, and reached a mirror only after the only drain had counted."""
    if len(record.drains) != 1 or not (command := record.last("command")):
        return False
    counted_ns = command["ns"] + record.claimed("elapsed_seconds") * SECOND_NS
    return bool(batch.kept_ns > counted_ns) and _was_held_back(record, batch)


def _admitted_racks(record: Record) -> set[str]:
    """Those whose count a report says may be short."""
    reports = (report.get("drain", {}) for report in record.drains)
    return {rack for report in reports for rack in report.get("uncounted_racks", [])}


def _uncounted_racks(record):
    """Those whose count a report says may be short, if two of their hosts were really struck."""
    struck = _struck_before_the_count(record)
    return {
        rack
        for rack in _admitted_racks(record)
        if len(struck.intersection(record.scenario.racks[rack].hosts)) >= 2
    }


def _sorted_names(batches):
    return numpy.sort(numpy.frombuffer(b"".join(batch.names for batch in batches), numpy.uint64))


def _repeats(names):
    return int((names[1:] == names[:-1]).sum())


def summarize(record, counted):
    """The report's "pages"."""
    dedup = record.last("command").get("dedup", "rack")
    explained = min(record.claimed("resent"), counted.resent) if record.faults() else 0
    return {
        "crossed": counted.crossed,
        "resent": counted.resent if dedup == "rack" or record.faults() and dedup == "host" else 0,
        "unexplained_duplicates": _unexplained(record, counted, dedup, explained),
        "uncounted": min(counted.excused, counted.resent - explained),
        "in_doubt": counted.in_doubt,
        "duplicates": counted.resent,
        "counted_one_in": record.one_in,
    }


def _unexplained(record, counted, dedup, explained):
    if dedup == "off" or (dedup == "host" and record.faults()):
        return 0  # only a rack's duplicates are promised to be counted
    return max(0, counted.resent - counted.excused - explained)


def check(record, batches, counted):
    if counted.zero:
        yield f"{counted.zero} zero pages crossed the core"
    if unexplained := summarize(record, counted)["unexplained_duplicates"]:
        why = (
            f"only {record.claimed('resent')} are reported" if record.faults() else "nothing failed"
        )
        yield f"{counted.resent} pages crossed into a rack again, and {why} ({unexplained} unexplained)"
    else:
        yield from _check_sources_account(record, counted)
        yield from _check_exact_count(record, counted)
    if (
        record.claimed("resent") > _scaled_up(record, counted.resent_at_most)
        and not record.unlogged
    ):
        yield f"{record.claimed('resent')} resends are reported, but {counted.resent_at_most} were seen"
    if command := record.last("stage") or record.last("command"):
        if early := sum(b.pages for b in batches if b.ns + record.skew_ns < command["ns"]):
            yield f"{early} pages crossed before the command was given"
    yield from _check_nothing_was_dropped(record)
    yield from _check_kept(record, batches)
    yield from _check_chunks(record, batches)


def _check_chunks(record: Record, batches: list[Batch]) -> Iterator[str]:
    """A chunk of a local file crosses again only if the rack has lost it, and is then reported."""
    if record.last("command").get("dedup", "rack") != "rack" or record.faults():
        return
    is_staged = bool(record.last("stage"))
    groups = collections.defaultdict(list)
    for batch in batches:
        gang = 0 if is_staged else batch.gang
        groups[gang, record.scenario.rack_of(batch.host), batch.tenant].append(batch.chunks)
    names = (numpy.frombuffer(b"".join(group), numpy.uint64) for group in groups.values())
    again = sum(_repeats(numpy.sort(each)) for each in names)
    if again and again > (reported := record.claimed_pages("disk_bytes_resent") // _CHUNK):
        yield f"{again} chunks of local files crossed into a rack again, and {reported} are reported"


def _check_nothing_was_dropped(record):
    """A pause, a cancellation and a slow link are no failures. Any other abort may be the work of a
    fault that a test has made without the lab."""
    moves = [move for drain in record.drains for move in drain.get("moves", [])]
    causes = {move.get("abort_cause") for move in moves if move["outcome"] == "ABORTED"}
    has_slow_link = any(strike["do"] == "slow-link" for strike in record.strikes())
    if record.faults() or not (has_slow_link or causes <= {"CANCELLED"}):
        return
    for field in ("lost_in_flight", "lacked_bases"):
        if pages := record.claimed_pages(field):
            yield f"{pages} pages are reported as {field}, and nothing failed"


def _check_sources_account(record, counted):
    """This rests on no host's word that it kept or synced a batch."""
    shared = record.last("command").get("dedup", "rack") == "rack"
    gave_up = record.last("returned").get("status", 0) is None
    admitted = record.claimed("resent") + record.claimed_pages("lost_in_flight")
    if shared and not gave_up and _sources_stayed(record) and admitted < counted.resent_at_most:
        yield (
            f"{counted.resent_at_most} pages reached a rack again, and no source was struck, "
            f"but only {admitted} are reported as resent or lost in flight"
        )


def _check_exact_count(record: Record, counted: ResendCount) -> Iterator[str]:
    """A count that no report doubts must have every duplicate, whatever failed and was kept."""
    shared = record.last("command").get("dedup", "rack") == "rack"
    states = {report.get("drain", {}).get("state") for report in record.drains}
    is_called_exact = shared and states == {"FINISHED"} and not _admitted_racks(record)
    if is_called_exact and record.claimed("resent") < counted.resent_at_most:
        yield (
            f"{counted.resent_at_most} pages reached a rack again, "
            f"but a count of {record.claimed('resent')} is called exact"
        )


def _scaled_up(record, sampled):
    """The most that a count among the sampled pages can stand for: five deviations above it."""
    return sampled if record.one_in == 1 else record.one_in * (sampled + 5 * sampled**0.5 + 25)


def _had_no_mirror(record: Record, batch: Batch, last_ns: int) -> bool:
    """Whether it was among its host's last, and all other hosts of its rack were out or just back."""
    others = set(record.scenario.racks[record.scenario.rack_of(batch.host)].hosts) - {batch.host}
    out = {
        host
        for fault in record.faults()
        if fault["ns"] - SECOND_NS <= batch.ns <= fault["until"] + _RETURN_NS
        for host in fault["hosts"]
    }
    return bool(others) and others <= out and batch.ns >= last_ns - _ALONE_NS


def _check_kept(record, batches):
    if record.last("returned").get("status", 0) is None:
        return  # the lab gave up while pages were still moving
    faults, unexplained = record.faults(), collections.Counter()
    # A daemon that was frozen until after the drain logs what its sockets held only when it wakes.
    ended = record.last("returned").get("ns", math.inf)
    admitted = _admitted_racks(record)
    last_ns = {batch.host: batch.ns for batch in sorted(batches, key=lambda batch: batch.ns)}
    for batch in batches:
        is_doubted = record.scenario.rack_of(batch.host) in admitted
        if batch.kept or (is_doubted and _was_held_back(record, batch)):
            continue
        if _had_no_mirror(record, batch, last_ns[batch.host]):
            continue
        if not any(
            batch.host in fault["hosts"] and fault["until"] + record.skew_ns >= min(batch.ns, ended)
            for fault in faults
        ):
            unexplained[batch.host] += batch.pages
    for host, pages in unexplained.items():
        yield f"{pages} pages reached {host} and were never kept, though no fault struck it"


def reconcile(record, batches, core_bytes):
    """The report's "accounting": the kernel's bytes, the logs', and how far apart they may be."""
    scenario = record.scenario
    begin, end = record.span_with_staging()
    logged = sum(batch.wire_bytes for batch in batches if begin <= batch.ns <= end)
    moves = sum(record.claimed("moves", key) for key in ("committed", "aborted", "redirected"))
    moves += record.claimed("staged", "guests")
    busy = len({scenario.rack_of(batch.host) for batch in batches} | set(scenario.drained))
    each_second = (
        _FOR_EACH_RACK_SECOND * len(scenario.racks)
        + _FOR_EACH_BUSY_RACK_SECOND * busy
        + _FOR_EACH_HOST_SECOND * len(scenario.hosts())
    )
    lossy = record.faults() + [each for each in record.strikes() if each["do"] == "slow-link"]
    allowed = (
        _HEADERS * logged
        + _offer_bytes(record, batches)
        + _FOR_EACH_DISK_CALL * sum(batch.disk_calls for batch in batches)
        + _FOR_EACH_MOVE * moves
        + _FOR_EACH_BYTE_RESTORED * _restored_elsewhere(record)
        + _FOR_EACH_GUEST * len(scenario.guests)
        + each_second * (1 + (end - begin) / SECOND_NS)
        + _CAP_SECONDS_FOR_EACH_FAULT * record.cap() / 8 * len(lossy)
    )
    return {
        "logged_bytes": logged,
        "of_disks": sum(b.wire_bytes for b in batches if b.disk_calls and b.ns >= record.span()[0]),
        "overhead_bytes": core_bytes - logged,
        "allowed_bytes": int(allowed),
    }


def _offer_bytes(record, batches):
    """For the offers that are reported, but no more than guests' sizes and writes account for."""
    attempts = collections.Counter(m["guest"] for d in record.drains for m in d.get("moves", []))
    if record.claimed("staged", "guests"):
        attempts.update(guest.name for guest in record.scenario.leaving())
    pages = {guest.name: guest.family.memory // PAGE for guest in record.scenario.guests}
    again = sum(line["writes"] for name in attempts for line in record.logs.get(name, [])[-1:])
    if any(guest.name in attempts for guest in record.scenario.domains()):
        again += sum(batch.pages for batch in batches)  # a real guest does not count its writes
    offers = again + sum(count * pages.get(name, 0) for name, count in attempts.items())
    if not record.faults():  # a source that is struck may never give its statistics
        offers = min(offers, record.claimed_pages("offered"))
        again = min(again, record.claimed_pages("offered_again") + _changed_since_staged(record))
    return _FOR_EACH_OFFER * offers + _FOR_EACH_REPEATED_OFFER * again


def _changed_since_staged(record: Record) -> int:
    """The pages that crossed in place of a staged version: it was staged, and was not found."""
    if not (staged := record.claimed("staged", "memory_bytes") // PAGE):
        return 0
    found = record.claimed("pages", "found_on_host") + record.claimed("pages", "found_in_rack")
    first_deltas = record.claimed("pages", "crossed_as_delta") - record.claimed(
        "pages", "offered_again"
    )
    return int(min(record.claimed("pages", "crossed"), max(0, staged - found, first_deltas)))


def _restored_elsewhere(record):
    """The memory of guests whose images had to leave the rack that they were committed to."""
    rack_of, total = record.scenario.rack_of, 0
    moves = [move for drain in record.drains for move in drain.get("moves", [])]
    for guest in record.scenario.guests:
        commits = [m for m in moves if (m["guest"], m["outcome"]) == (guest.name, "COMMITTED")]
        homes = {rack_of(move["destination"]) for move in commits}
        lines = record.logs.get(guest.name, [])
        for last, line in zip(lines, lines[1:]):
            rack, left = rack_of(line["host"]), rack_of(last["host"])
            if line.get("loaded") and rack != left and rack not in homes:
                span = last["monotonic_ns"], line["monotonic_ns"]
                # It last ran at its source, if its destination failed before resuming it.
                holders = homes & {left} or homes
                if not all(_surely_had_room(record, moves, r, guest, *span) for r in holders):
                    total += guest.family.memory
    return total


def _surely_had_room(record, moves, rack, guest, begin, end):
    """Whether the rack had a well host with room beside all that was ever on it or bound for it."""
    scenario = record.scenario
    if rack in scenario.drained or not record.last("command"):
        return False  # it is cordoned, or may be
    faults = [f for f in record.faults() if f["ns"] <= end and f["until"] >= begin - _RETURN_NS]
    well = set(scenario.racks[rack].hosts) - {host for f in faults for host in f["hosts"]}
    visits = {(move["destination"], move["guest"]) for move in moves}
    visits |= {(line["host"], name) for name, lines in record.logs.items() for line in lines}
    memory = {each.name: each.family.memory for each in scenario.guests}
    return any(
        sum(memory.get(name, 0) for name in {n for h, n in visits if h == host} | {guest.name})
        <= scenario.racks[rack].host_memory
        for host in well
    )


def check_accounting(record, accounting):
    overhead, allowed = accounting["overhead_bytes"], accounting["allowed_bytes"]
    if overhead < 0:
        yield f"the logs of arrivals hold {format_bytes(-overhead)} more than the kernel counted"
    elif overhead > allowed and record.drains and not record.unlogged:
        yield (
            f"{format_bytes(overhead)} crossed the core outside the logs of arrivals; "
            f"headers and control messages explain {format_bytes(allowed)}"
        )

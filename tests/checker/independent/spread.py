"""Reads the packs that `gangway-lab pack` makes on separate machines. Their times are Unix times."""

import base64
import json
import lzma
import math
from itertools import accumulate

from .record import Batch, Call, Fault, Line, Record

SKEW = 0.05


def load(files, struck=()):
    """`struck` has a (do, host or rack) for each fault that a machine could not see.

    Two more words may give the seconds from the command to its start and to its end.
    """
    packs = [json.loads(lzma.decompress(file.read_bytes())) for file in files]
    drivers = [pack for pack in packs if pack.get("drains")]
    if len(drivers) != 1:
        raise SystemExit(f"check: {len(drivers)} of these packs have a drain's report; one must")
    (driver,) = drivers
    events = {event["event"]: event for event in driver["events"]}
    heard = {boot["host"] for pack in packs for boot in pack["boots"]}
    moves = [move for report in driver["drains"] for move in report["moves"]]
    hosts = heard | {move[end] for move in moves for end in ("source", "destination")}
    racks = {host: host.rsplit("-h", 1)[0] for host in hosts if not host.startswith("control-")}
    record = Record(racks, events["command"]["cap"], skew=SKEW)
    record.domains = driver["domains"]
    record.sampled = any(pack["one_in"] > 1 for pack in packs)

    for pack in packs:
        for boot, following in zip(pack["boots"], pack["boots"][1:] + [None]):
            read_boot(record, boot)
            if following or not boot["running"]:
                back = following["events"][0]["ns"] / 1e9 if following else math.inf
                lost = boot["last_seen_ns"] / 1e9
                record.faults.append(Fault("power-loss", [boot["host"]], lost, back))
    for lines in record.guests.values():
        lines.sort(key=lambda line: line.at)
    for do, target, *times in struck:
        victims = [host for host in hosts if record.within(host, [target])]
        span = [events["command"]["ns"] / 1e9 + float(each) for each in times] or [-math.inf]
        record.faults.append(Fault(do, victims, *span))
    # A destroyed machine took its logs with it, so the guests that passed through it have no story.
    destroyed = hosts - heard
    record.faults += [Fault("wipe", [host], -math.inf) for host in destroyed]
    for move in moves:
        if destroyed & {move["source"], move["destination"]}:
            record.guests.pop(move["guest"], None)
    record.sampled |= bool(destroyed)

    begin, end = (events[name]["ns"] / 1e9 for name in ("command", "returned"))
    for report in driver["drains"]:
        drain = report["drain"]
        status = events["returned"]["status"]
        record.calls.append(Call("drain", drain["places"], begin, end, status, drain))
        read = end
        if status is None:  # the lab gave up on the command, cancelled the drain, and then asked
            read, status = events["listed"]["ns"] / 1e9, 0 if drain["safe_to_switch_off"] else 3
            record.calls.append(Call("drains cancel", [drain["id"]], end, read, 0, None))
        record.calls.append(Call("drains report", [drain["id"]], read, read, status, report))
    return record


def read_boot(record, boot):
    host = boot["host"]
    for guest, lines in boot["logs"].items():
        record.guests.setdefault(guest, []).extend(map(Line.of, lines))
    for guest, lines in boot["side_logs"].items():
        proofs = [line for line in lines if line["event"] == "proof"]
        record.proofs += [(guest, line["monotonic_ns"] / 1e9, line["ok"]) for line in proofs]
    for event in boot["events"]:
        if event["event"] == "struck":
            record.faults.append(Fault(event["do"], event["hosts"], event["ns"] / 1e9))
    for batch in boot["arrivals"]:
        names = base64.b64decode(batch["names"])
        pages = [names[start : start + 8].hex() for start in range(0, len(names), 8)]
        facts = (batch["gang"], batch["tenant"], batch["wire_bytes"], pages, batch["kept"])
        record.batches.append(Batch(batch["ns"] / 1e9, host, *facts))
    if boot["samples"]:  # columns of differences: microseconds before and after, and two counters
        before, after, *counters = (list(accumulate(column)) for column in boot["samples"])
        error = (boot["clock_error_ns"] or 0) / 1e9
        for way, counter in zip(("out", "in"), counters):
            series = [
                (b / 1e6 - error, a / 1e6 + error, n) for b, a, n in zip(before, after, counter)
            ]
            record.uplinks.setdefault(f"{record.racks[host]} {way}", []).append(series)

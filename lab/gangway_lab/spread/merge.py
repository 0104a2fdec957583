"""Puts the machines' packs together into the record that a lab on one machine would have left."""

import base64
import collections
import math

import numpy

from .. import configs
from ..arrivals import Batch
from ..audit import cap, findings
from ..audit.history import copy_of
from ..audit.record import Record
from ..errors import BadInput
from ..scenario import FAULTS
from ..units import SECOND_NS
from ..uplinks import DIRECTIONS
from .declared import Declared
from .machine import QUIET_BYTES, SAMPLE_PERIOD_NS


def examine(plan, layout, packs, declared, skew_ns):
    driven = next((pack for pack in packs if pack.get("events")), None)
    if not driven:
        raise BadInput("no pack is from the machine on which `gangway-lab drive` gave the command")
    boots = sorted((b for pack in packs for b in pack["boots"]), key=lambda b: b["events"][0]["ns"])
    scenario = plan.scenario
    record = Record(scenario, driven["events"], drains=driven["drains"], skew_ns=skew_ns)
    record.one_in = max(pack["one_in"] for pack in packs)
    record.logs = _merge(scenario, boots, "logs")
    record.side_logs = _merge(scenario, boots, "side_logs")
    record.last("command")["writes"] = {
        name: _writes_at_command(record, name) for name in record.logs
    }
    record.last("command")["floor"] = plan.floor(record.last("command"))
    record.events += _power(record, plan, boots) + _declared(record, plan, declared)
    record.events += [event for boot in boots for event in boot["events"]]
    record.events += _ending(record, boots)
    record.events.sort(key=lambda event: event["ns"])
    batches = [
        Batch(host=boot["host"], **total | {"names": base64.b64decode(total["names"])})
        for boot in boots
        for total in boot["arrivals"]
    ]
    configs.write_specs(layout, scenario, plan.witness)
    for boot in boots:
        layout.host(boot["host"]).home.mkdir(parents=True, exist_ok=True)
        for name, text in boot["daemon_logs"].items():
            (layout.host(boot["host"]).home / f"{boot['events'][0]['ns']}-{name}").write_text(text)
    report, status = findings.weigh(layout, record, batches, _uplinks(record, boots))
    report["clock_error_ms"] = max(boot["clock_error_ns"] or skew_ns for boot in boots) / 1e6
    return report, status


def _merge(scenario, boots, key):
    """Each guest's lines. Across a pause, the order is that of cause and effect, whatever the clocks say."""
    merged = {guest.name: [] for guest in scenario.guests}
    for boot in boots:
        for name, lines in boot[key].items():
            merged[name] += lines
    for lines in merged.values():
        lines.sort(key=lambda line: line["monotonic_ns"])
        for index, (first, second) in enumerate(zip(lines, lines[1:])):
            if (
                first.get("loaded")
                and second["event"] == "pause"
                and copy_of(first) != copy_of(second)
            ):
                lines[index : index + 2] = second, first  # the audit still compares their times
    return merged


def _writes_at_command(record, name):
    """Between the guest's lines on either side, as if it wrote steadily."""
    when = record.span()[0]
    lines = sorted(
        record.logs[name] + record.side_logs[name], key=lambda line: line["monotonic_ns"]
    )
    times = [line["monotonic_ns"] - when for line in lines]
    return round(numpy.interp(0, times, [line["writes"] for line in lines])) if lines else 0


def _fault(do, hosts, began, ended):
    what = {"do": do, "target": hosts[0], "hosts": hosts}
    return [{"event": "struck", "ns": began, **what}] + (
        [{"event": "undone", "ns": ended, **what}] if ended else []
    )


def _power(record, plan, boots):
    """A boot that ended lost power. A host with no logs from before the command was destroyed."""
    events, command = [], record.span()[0]
    for host in plan.addresses:
        own = [boot for boot in boots if boot["host"] == host]
        starts = [boot["events"][0]["ns"] for boot in own] + [None]
        losses = [
            ("power-loss", _last_sign_of_life(boot), back)
            for boot, back in zip(own, starts[1:])
            if not boot["running"]
        ]
        if not own or starts[0] > command:
            record.unlogged += (host,)
            losses.append(("wipe", command, starts[0]))
        for do, began, ended in losses:
            events.append({"event": "power-off", "ns": began, "since_ns": began, "hosts": [host]})
            events += [{"event": "power-on", "ns": ended, "hosts": [host]}] if ended else []
            events += _fault(do, [host], began, ended)
    return events


def _last_sign_of_life(boot):
    guests = [line["monotonic_ns"] for lines in boot["logs"].values() for line in lines]
    return max([boot["last_seen_ns"], *guests])


def _declared(record, plan, declared):
    events, (command, returned) = [], record.span()
    for do, target, begin, end in map(Declared.parse, declared):
        rack = plan.scenario.racks.get(target)
        if do not in FAULTS or not (rack or target in plan.addresses):
            raise BadInput(f"--struck {do} {target}: expected a fault, and a host or a rack")
        ended = returned if math.isinf(end) else command + round(end * SECOND_NS)
        hosts = list(rack.hosts) if rack else [target]
        events += _fault(do, hosts, command + round(begin * SECOND_NS), ended)
    return events


def _ending(record, boots):
    end = max(boot["last_seen_ns"] for boot in boots)
    copies = {
        name: [c for boot in boots for c in boot["copies"].get(name, [])] for name in record.logs
    }
    usage = collections.defaultdict(dict)
    for boot in boots:
        for key, value in boot["usage"].items():
            earlier = usage[boot["host"]].get(key, 0)
            usage[boot["host"]][key] = max(earlier, value) if "peak" in key else earlier + value
    unmeasured = ["tenants' traffic", "the headers of offloaded segments"]
    unmeasured += [f"what {host} had logged" for host in record.unlogged]
    return [
        {"event": "up", "ns": 0, "unmeasured": unmeasured},
        {
            "event": "final_check",
            "ns": end,
            "vms": record.last("listed").get("vms"),
            "copies": copies,
        },
        {"event": "usage", "ns": end, "hosts": usage},
    ]


def _uplinks(record, boots):
    """A rack's counter is the sum of its machines', which all sample at the same instants."""
    boots = [boot for boot in boots if record.scenario.rack_of(boot["host"])]
    if not all(boot["samples"] for boot in boots):
        return {}
    first = record.span()[0] // SAMPLE_PERIOD_NS - 20
    last = max(boot["last_seen_ns"] for boot in boots) // SAMPLE_PERIOD_NS + 1
    grid = numpy.arange(first, last + 1) * SAMPLE_PERIOD_NS
    uplinks = {}
    for rack in record.scenario.racks:
        earliest, latest, totals = grid, grid, numpy.zeros((2, len(grid)), numpy.int64)
        for boot in boots:
            if record.scenario.rack_of(boot["host"]) == rack:
                before, after, values = _on_grid(boot, grid, record.skew_ns)
                earliest, latest = numpy.minimum(earliest, before), numpy.maximum(latest, after)
                totals += values
        # Wider brackets are still true ones, and these are in order.
        earliest = numpy.minimum.accumulate(earliest[::-1])[::-1]
        for direction, total in zip(DIRECTIONS, totals):
            uplinks[rack, direction] = cap.Series(earliest, total, numpy.maximum.accumulate(latest))
    return uplinks


def _on_grid(boot, grid, skew_ns):
    """The sample nearest to each instant, with its brackets."""
    columns = numpy.cumsum(numpy.array(boot["samples"], numpy.int64), axis=1)
    before, after, values = columns[0] * 1000, columns[1] * 1000, columns[2:]
    later = numpy.searchsorted(before, grid).clip(max=len(before) - 1)
    earlier = (later - 1).clip(min=0)
    nearest = numpy.where(before[later] - grid < grid - before[earlier], later, earlier)
    # Where the counter stood still, or the machine was off, any instant gives the same value.
    moving = (values[:, later] - values[:, earlier]).sum(axis=0) > QUIET_BYTES
    error = skew_ns if boot["clock_error_ns"] is None else boot["clock_error_ns"]
    return (
        numpy.where(moving, before[nearest] - error, grid),
        numpy.where(moving, after[nearest] + error, grid),
        values[:, nearest],
    )

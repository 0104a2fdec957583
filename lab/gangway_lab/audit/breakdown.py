"""Accounts for every byte and every second by which a drain was above its floor.

Totals are the kernel's. They are divided by the sources' own statistics of their moves, and whatever
those leave out is `control`, so each breakdown adds up exactly.
"""

import numpy

from ..units import SECOND_NS
from . import cap

_STEP_NS = SECOND_NS // 10
_FULL = 0.9  # of the cap: the start ends at the first such step, and the end begins after the last


def explain(record, uplinks, report):
    """The report's "breakdown". None unless the drain finished and its uplinks were measured."""
    if not (uplinks and record.drains and report["drain_seconds"] and report["floor_bytes"]):
        return None
    carried = {key: cap.bytes_between(series, *record.span()) for key, series in uplinks.items()}
    moves = record.drains[-1].get("moves", [])

    reverse = sum(carried[rack, "in"] for rack in record.scenario.drained)
    files = report.get("accounting", {}).get("of_disks", 0) / max(_total(moves, "disk_bytes"), 1)
    in_bytes = _divide(report["core_bytes"] - reverse, report["floor_bytes"], moves, files)

    rack, direction = max(carried, key=carried.get)
    end = "source" if direction == "out" else "destination"
    its_moves = [move for move in moves if record.scenario.rack_of(move[end]) == rack]
    rate = record.cap() / 8
    edges, so_far = _progress(uplinks[rack, direction], *record.span())
    busy = _divide(so_far[-1] - so_far[0], report["floor_seconds"] * rate, its_moves, files)
    return {
        "core_bytes": in_bytes | {"reverse": reverse},
        "busiest_uplink": {"rack": rack, "direction": direction},
        "seconds": {key: part / rate for key, part in busy.items()} | _idle(edges, so_far, rate),
    }


def _total(moves, key):
    return sum(int(move.get("stats", {}).get("pages", {}).get(key, 0)) for move in moves)


def _divide(total, floor, moves, files):
    """`files` is what crossed for each byte of a local file. Those count as pages."""
    pages = _total(moves, "page_bytes") + round(files * _total(moves, "disk_bytes"))
    offers, wire = _total(moves, "offer_bytes"), _total(moves, "wire_bytes")
    return {
        "floor": floor,
        "pages_beyond_floor": pages - floor,
        "offers": offers,
        "headers": wire - pages - offers,
        "control": total - wire,
    }


def _progress(series, begin, end):
    edges = numpy.append(numpy.arange(begin, end, _STEP_NS), end)
    return edges, numpy.interp(edges, series.after, series.value)


def _idle(edges, so_far, rate):
    steps = numpy.diff(edges) / SECOND_NS
    idle = steps - numpy.diff(so_far) / rate
    full = numpy.flatnonzero(idle <= (1 - _FULL) * steps)
    first, last = (full[0], full[-1] + 1) if len(full) else (0, len(idle))
    parts = zip(
        ("idle_at_start", "idle_in_middle", "idle_at_end"), numpy.split(idle, (first, last))
    )
    return {name: float(part.sum()) for name, part in parts}

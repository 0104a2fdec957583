"""What the kernel's counters say of the uplinks: bytes, the fullest second, and use over time."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy

from ..units import SECOND_NS
from ..uplinks import DIRECTIONS
from .record import Record

_STEP_NS = SECOND_NS // 10


@dataclass
class Series:
    """One counter: value[i] was read no earlier than before[i] and no later than after[i]."""

    before: numpy.ndarray
    value: numpy.ndarray
    after: numpy.ndarray


Uplinks = dict[tuple[str, str], Series]


def load(file, racks):
    """A Series for each (rack, direction). None at all if nothing was sampled."""
    if not file.exists():
        return {}
    keys = [(rack, direction) for rack in racks for direction in DIRECTIONS]
    width = 1 + 2 * len(keys)
    flat = numpy.fromfile(file, numpy.int64)
    columns = flat[: len(flat) // width * width].reshape(-1, width).T
    return {key: Series(*columns[2 * n : 2 * n + 3].copy()) for n, key in enumerate(keys)}


def fullest_second(series):
    """Bounds on the bytes in the fullest one-second window, and when that window began.

    The lower bound is over pairs of samples that were certainly no more than a second apart, so a
    late sampler cannot raise it. The upper one allows the window to lie anywhere between samples.
    """
    value, last = series.value, len(series.value) - 1
    if last < 1:
        return 0, 0, 0
    within = numpy.searchsorted(series.after, series.before + SECOND_NS, side="right") - 1
    certain = value[numpy.maximum(within, numpy.arange(last + 1))] - value
    beyond = numpy.searchsorted(series.before, series.after[1:] + SECOND_NS)
    possible = value[numpy.minimum(beyond, last)] - value[:-1]
    return int(certain.max()), int(possible.max()), int(series.before[certain.argmax()])


def _capped(record: Record, uplinks: Uplinks) -> Iterator[tuple[tuple[str, str], Series, float]]:
    """Each stretch of each counter, with its cap in bytes. A staging's cap holds until the drain's
    command, and the higher of the two in the seconds that span it."""
    cap = record.cap() / 8
    staging = record.last("stage").get("cap", record.cap()) / 8
    command = record.span()[0]
    for key, series in uplinks.items():
        yield key, series, max(cap, staging)
        if staging != cap:
            before = (series.before >= record.span_with_staging()[0]) & (series.after <= command)
            part = before if staging < cap else series.before >= command
            yield key, Series(series.before[part], series.value[part], series.after[part]), min(
                cap, staging
            )


def check(record, uplinks):
    for (rack, direction), series, cap in _capped(record, uplinks):
        certain, _, when = fullest_second(series)
        if certain > cap:
            yield (
                f"the uplink of {rack} carried {certain / cap:.4f} times the cap {direction}wards, "
                f"in the second from {(when - record.span()[0]) / SECOND_NS:.2f} s"
            )


def peak_over_cap(record, uplinks):
    """At least, and at most."""
    peaks = [(fullest_second(series), cap) for _, series, cap in _capped(record, uplinks)]
    return [max(peak[bound] / cap for peak, cap in peaks) for bound in (0, 1)]


def bytes_between(series, begin, end):
    """From the last sample before `begin` to the first after `end`."""
    first = max(0, numpy.searchsorted(series.after, begin) - 1)
    last = min(len(series.value) - 1, numpy.searchsorted(series.before, end))
    return int(series.value[last] - series.value[first])


def core_bytes(record, uplinks, span=None):
    inward = [series for (_, direction), series in uplinks.items() if direction == "in"]
    return sum(bytes_between(series, *(span or record.span())) for series in inward)


def use_over_time(record, uplinks):
    """Bits a second, in steps from the command, for plots."""
    begin, end = record.span()
    racks = {}
    for (rack, direction), series in uplinks.items():
        edges = numpy.arange(begin, min(end, series.after[-1]) + _STEP_NS, _STEP_NS)
        steps = numpy.diff(numpy.interp(edges, series.after, series.value))
        racks.setdefault(rack, {})[direction] = (
            (steps * 8 * SECOND_NS / _STEP_NS).astype(int).tolist()
        )
    return {"step_seconds": _STEP_NS / SECOND_NS, "bits_per_second": racks}

"""A drain second by second: each source rack's uplink, its open moves, and its hosts' backlogs."""

import math
from collections.abc import Iterator

import numpy
from records import Records

_MOST_ROWS = 60


def _sent_by(records: Records, hosts: list[str], times: list[float]) -> list[float]:
    """The bytes that those hosts had sent out of their rack by each of those times."""
    total = numpy.zeros(len(times))
    for boot in records.boots:
        if boot["host"] in hosts and boot["samples"]:
            at, _, sent, _ = numpy.cumsum(boot["samples"], axis=1)
            total += numpy.interp(times, at / 1e6, sent)
    return list(total)


def _open_at(records: Records, hosts: list[str], at: float) -> int:
    moves = (move for move in records.report.get("moves", []) if move["source"] in hosts)
    return sum(int(m["opened_unix_ms"]) <= 1e3 * at < int(m["decided_unix_ms"]) for m in moves)


def _guests_on(records: Records, host: str, at: float) -> int:
    so_far = ([line for line in lines if line["at"] <= at] for lines in records.lines.values())
    return sum(lines[-1]["host"] == host for lines in so_far if lines)


def rows(records: Records, hosts: list[str], cap: float) -> Iterator[str]:
    """For the hosts of one rack. `cap` is in bits a second."""
    seconds = records.ended - records.began
    step = math.ceil(seconds / _MOST_ROWS)
    times = [records.began + step * row for row in range(math.ceil(seconds / step) + 1)]
    sent = _sent_by(records, hosts, times)
    yield "second  of cap  moves  guests left on each host"
    for at, before, after in zip(times[1:], sent, sent[1:]):
        share = 8 * (after - before) / step / cap
        left = " ".join(f"{_guests_on(records, host, at):2}" for host in hosts)
        yield f"{at - records.began:6.0f}  {share:6.0%}  {_open_at(records, hosts, at):5}  {left}"

"""The breakdown finds the parts that a made-up drain was built from."""

from pathlib import Path

import numpy
import pytest
from gangway_lab import scenario
from gangway_lab.audit import breakdown, cap
from gangway_lab.audit.record import Record

DEMO = scenario.load(Path(__file__).parents[2] / "scenarios/demo.toml")
S = 10**9
RATE = 1000  # bytes a second


def series(*shares_of_cap):
    """One share for each second."""
    times = numpy.arange(len(shares_of_cap) + 1) * S
    return cap.Series(times, numpy.cumsum([0, *shares_of_cap]) * RATE, times)


def test_bytes_and_seconds_are_divided_by_cause():
    events = [{"event": "command", "ns": 0, "cap": 8 * RATE}, {"event": "returned", "ns": 6 * S}]
    record = Record(DEMO, events, {})
    pages = {"page_bytes": "3200", "offer_bytes": "100", "wire_bytes": "3600"}
    move = {"source": "r01-h01", "destination": "r02-h01", "stats": {"pages": pages}}
    record.drains = [{"moves": [move]}]
    forward, back = series(0, 1, 0.5, 1, 1, 0.25), series(0, 0.125, 0, 0, 0, 0)
    uplinks = {("r01", "out"): forward, ("r01", "in"): back, ("r02", "in"): forward}
    report = {"drain_seconds": 6, "floor_seconds": 3, "floor_bytes": 3000, "core_bytes": 3875}

    found = breakdown.explain(record, uplinks, report)

    sent = {"floor": 3000, "pages_beyond_floor": 200, "offers": 100, "headers": 300, "control": 150}
    idle = {"idle_at_start": 1, "idle_in_middle": 0.5, "idle_at_end": 0.75}
    assert found["core_bytes"] == sent | {"reverse": 125}
    assert found["seconds"] == pytest.approx({key: n / RATE for key, n in sent.items()} | idle)

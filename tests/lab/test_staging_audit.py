"""The audit holds a staging and its drain to promises 5 and 6 together."""

from dataclasses import replace

import numpy
import pytest
from gangway_lab.audit import cap, pages
from gangway_lab.audit.record import Record
from test_audit import DEMO, FIRST, GUEST, MOVED, SECOND, batch, check_pages, event, sampled


def test_a_staged_page_may_not_cross_again_even_in_another_gang(tmp_path):
    stage = event("stage", 0)
    staged = batch(tmp_path, FIRST, [b"a"], seconds=0)
    assert check_pages([staged, batch(tmp_path, SECOND, [b"b"])], stage) == ""
    again = replace(batch(tmp_path, SECOND, [b"a"]), gang=2)
    assert "crossed into a rack again" in check_pages([staged, again], stage)
    assert "before the command" in check_pages([staged], event("stage", 0.5))


@pytest.mark.parametrize(
    "caps, rates, passes",
    [
        ((1, 4), (0.9, 3.9), True),
        ((1, 4), (1.1, 3.9), False),
        ((1, 4), (0.9, 4.1), False),
        ((4, 1), (3.9, 0.9), True),
        ((4, 1), (3.9, 1.1), False),
    ],
)
def test_each_is_held_to_its_own_cap(caps, rates, passes):
    events = [event("stage", 0, cap=caps[0] * 8e6), event("command", 2.5, cap=caps[1] * 8e6)]
    record = Record(DEMO, events)
    series = sampled(
        lambda t: 1e6 * (rates[0] * numpy.minimum(t, 2.5) + rates[1] * numpy.maximum(t - 2.5, 0)),
        100_000,
    )
    assert (not list(cap.check(record, series))) == passes
    assert (cap.peak_over_cap(record, series)[0] <= 1) == passes


def test_staged_batches_count_against_the_kernels_bytes(tmp_path):
    record = Record(DEMO, [event("stage", 1), event("command", 5), event("returned", 6)])
    staged = batch(tmp_path, FIRST, [b"a"], seconds=2)
    assert pages.reconcile(record, [staged], 1000)["overhead_bytes"] == 0


def test_only_a_page_with_a_staged_version_gets_bytes_for_its_outline():
    def allowed(staged):
        counts = {"offered": 100, "found_on_host": 60, "crossed": 40}
        drain = {"pages": counts, "staged": {"guests": 1, "memory_bytes": staged * 4096}}
        events = [event("stage", 1), event("command", 5), event("returned", 6)]
        record = Record(DEMO, events, {GUEST: MOVED}, drains=[{"drain": drain}])
        return pages.reconcile(record, [], 0)["allowed_bytes"]

    assert allowed(staged=70) - allowed(staged=60) == 10 * 64

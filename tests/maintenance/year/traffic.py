"""Holds the kernel's counters and the logs of arrivals against promises 5 and 6, for the year."""

from collections import defaultdict

import numpy
from gangway_lab import arrivals
from gangway_lab.audit import cap

from .cluster import require


def require_each_page_once(cluster):
    """Only a fault, or `--dedup host`, lets a page enter a rack twice in one drain."""
    model, batches = cluster.model, defaultdict(list)
    for host in model.hosts:
        for batch in arrivals.read(cluster.layout.host(host).arrivals, host):
            batches[batch.gang, model.rack_of(host), batch.tenant].append(batch)
    checked = 0
    for (_, rack, _), group in batches.items():
        first, last = min(b.ns for b in group), max(b.ns for b in group)
        during = [d for d in model.drains if d.began_ns <= first and last <= d.ended_ns]
        if not any(drain.struck or drain.dedup != "RACK" for drain in during):
            names = numpy.frombuffer(b"".join(batch.names for batch in group), numpy.uint64)
            repeats = len(names) - len(numpy.unique(names))
            require(
                not repeats, f"{repeats} pages entered {rack} again in {[d.id for d in during]}"
            )
            checked += len(names)
    return checked


def require_under_the_caps(cluster):
    """Against the highest cap that any drain had while this one was open. Returns the peak."""
    model, peak = cluster.model, 0
    for (rack, direction), series in cap.load(cluster.layout.uplink_samples, model.racks).items():
        for drain in model.drains:
            for begin, end, limit in _periods(cluster, drain, rack):
                inside = (series.before >= begin) & (series.after <= end)
                part = cap.Series(series.before[inside], series.value[inside], series.after[inside])
                share = cap.fullest_second(part)[0] * 8 / limit
                require(share <= 1, f"{drain.id}: {share:.3f} times the cap {direction} of {rack}")
                peak = max(peak, share)
    return peak


def _periods(cluster, drain, rack):
    """From its start until each raise of its cap, and until its end. A rack that the drain does
    not use may carry other traffic, such as a replica's."""
    if rack not in {uplink["rack"] for uplink in drain.report["drain"]["uplinks"]}:
        return
    others = [
        d
        for d in cluster.model.drains
        if d.began_ns < drain.ended_ns and drain.began_ns < d.ended_ns
    ]
    for end, limit in [*drain.earlier_caps, (drain.ended_ns, drain.cap)]:
        begin, limit = drain.answered_ns, max([limit] + [d.cap for d in others if d is not drain])
        # While a guest is being restored, a paused drain lets it have the default cap.
        for since, until in (lift for lift in drain.lifts if lift[0] < end):
            yield begin, since, limit
            yield since - 10**9, min(until + 10**9, end), max(limit, cluster.default_cap)
            begin = until
        yield begin, end, limit

"""Under the cap, by the kernel's counters.

Only bytes that certainly crossed within one second are added up, and they are compared with the
highest cap that may have been in effect at any time in that second.
"""

import math
from bisect import bisect_left, bisect_right

SETTLING = 2  # seconds for a lowered cap to reach the racks, if no fault is in the way
AFTERMATH = 10  # and after one


def bits(rate):
    units = {"Gbps": 1e9, "Mbps": 1e6}
    return math.inf if rate == "none" else float(rate[:-4]) * units[rate[-4:]]


def binding_from(record, at):
    """When a cap that was acknowledged at that time can no longer be news to any rack."""
    for fault in sorted(record.faults, key=lambda fault: fault.begin):
        if fault.begin <= at + SETTLING:
            at = max(at, fault.end + AFTERMATH)
    return at + SETTLING


def spans(record, first, calls):
    """[(from, until, cap)]: each value of a setting, for as long as it may have been in effect."""
    values = [(-math.inf, -math.inf, first)]
    values += [(call.begin, call.end, bits(call.arguments[-1])) for call in calls]
    return [
        (begin, binding_from(record, min(replaced, default=math.inf)), cap)
        for begin, end, cap in values
        for replaced in [[call.end for call in calls if call.ok and call.begin > end]]
    ]


def highest(values, begin, end):
    return max(cap for since, until, cap in values if since <= end and until >= begin)


class Caps:
    def __init__(self, record, story, rack):
        self.default = record.default_cap
        own = [call for call in record.said("rack set-cap") if call.arguments[0] == rack]
        self.own = spans(record, math.inf, own)
        self.drains = []  # (from, until, its caps, the time in which it surely binds this rack)
        for name, drain in story.drains.items():
            calls = [call for call in record.said("drains set-cap") if call.arguments[0] == name]
            changed = min((call.begin for call in calls), default=math.inf)
            first = [s["cap_bits_per_second"] for c, s in drain.sightings if c.end < changed]
            caps = spans(record, max(first, default=math.inf), calls)
            moves = [move for move in story.moves.values() if move.gang == name]
            uses = [
                (binding_from(record, move.opened), move.decided)
                for move in moves
                if (record.racks[move.source] == rack) != (record.racks[move.destination] == rack)
            ]
            self.drains.append((drain.begin, binding_from(record, drain.end), caps, uses))

    def at_most(self, begin, end):
        possible, binding = [self.default], [highest(self.own, begin, end)]
        for since, until, caps, uses in self.drains:
            if since <= end and until >= begin:
                possible.append(highest(caps, begin, end))
                if any(first <= begin and end <= last for first, last in uses):
                    binding.append(possible[-1])
        return min(max(possible), *binding)


def windows(counters):
    """Yields (begin, bytes) for the second from each sample of the longest series."""
    columns = [tuple(zip(*series)) for series in counters if series]
    for begin in max((befores for befores, _, _ in columns), key=len, default=()):
        total = 0
        for befores, afters, counts in columns:
            first, last = (
                bisect_left(befores, begin - 0.005),
                bisect_right(afters, begin + 0.995) - 1,
            )
            total += counts[last] - counts[first] if first < last else 0
        yield begin - 0.005, total


def no_second_is_over(record, story):
    for uplink, counters in record.uplinks.items():
        caps = Caps(record, story, uplink.split()[0])
        worst = {}  # one finding in any five seconds is enough
        for begin, sent in windows(counters):
            cap = caps.at_most(begin, begin + 1)
            if 8 * sent > cap:
                worst[begin // 5] = max(worst.get(begin // 5, ()), (8 * sent / cap, begin, cap))
        for ratio, begin, cap in worst.values():
            yield 23, begin, f"{uplink} carried {ratio:.3f} times its cap of {cap / 1e6:g} Mbps"


RULES = (no_second_is_over,)

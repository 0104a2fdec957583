"""Runs every check on a lab's record, and gathers the figures."""

import math

from .. import arrivals, errors
from ..units import SECOND_NS
from . import breakdown, cap, history, outcome, pages, replay
from .record import Record

_RESULTS = {errors.DRAINED: "drained", errors.INCOMPLETE: "incomplete"}


def examine(layout):
    """The report, and the drain's exit status (0 if the lab gave no command itself)."""
    record = Record.load(layout)
    hosts = record.scenario.hosts()
    batches = [batch for host in hosts for batch in arrivals.read(layout.host(host).arrivals, host)]
    return weigh(layout, record, batches, cap.load(layout.uplink_samples, record.scenario.racks))


def weigh(layout, record, batches, uplinks):
    """As examine(), with the evidence already loaded."""
    scenario = record.scenario
    histories = {name: history.follow(record, name) for name in record.logs}
    counted = pages.tally(record, batches)
    network, network_violations = _network(record, uplinks, batches)
    violations = [
        *(violation for each in histories.values() for violation in each.violations),
        *outcome.check_final_state(record),
        *outcome.check_disks(record),
        *outcome.check_decisions(record, histories),
        *outcome.check_daemons(record),
        *replay.check_witnesses(layout, record),
        *pages.check(record, batches, counted),
        *network_violations,
    ]
    status = record.last("returned").get("status", errors.DRAINED)
    usage = record.last("usage").get("hosts", {})
    pauses = _pauses(record, histories)
    report = {
        "scenario": scenario.name,
        "seed": scenario.seed,
        **_timing(layout, record, status),
        "memory_bytes": sum(guest.family.memory for guest in scenario.leaving()),
        "disk_bytes": (record.last("command") or record.last("up")).get("disk_bytes", 0),
        "core_bytes": network.pop("core_bytes", None),
        "peak_over_cap": network.pop("peak_over_cap", None),
        "moves": _moves(record, histories),
        "pause_ms": _ranks(sorted(pause["ms"] for pause in pauses)),
        "worst_slowdown": max(
            (history.worst_slowdown(record, name) for name in histories), default=0
        ),
        "pages": pages.summarize(record, counted),
        "cpu_seconds": sum(host["cpu_seconds"] for host in usage.values()),
        "peak_daemon_bytes": max((host["peak_bytes"] for host in usage.values()), default=0),
        "faults": _faults(record),
        "audit": {"passed": not violations, "violations": violations},
        "unmeasured": record.last("up").get("unmeasured", []),
        "disks": record.last("up").get("disks"),
        "hosts": usage,
        "pauses": pauses,
        **network,
        "drain": record.drains[-1] if record.drains else None,
    }
    if record.last("stage") and record.last("command"):
        report["staging"] = _staging(record, uplinks)
    report["forecast_seconds"] = _forecasts(report)
    report["breakdown"] = breakdown.explain(record, uplinks, report)
    return report, status if status in (*_RESULTS, errors.BAD_INPUT) else errors.ERROR


def _staging(record: Record, uplinks: cap.Uplinks) -> dict[str, float | None]:
    span = record.last("stage")["ns"], record.span()[0]
    return {
        "seconds": round((record.last("staged")["ns"] - span[0]) / SECOND_NS, 4),
        "core_bytes": cap.core_bytes(record, uplinks, span) if uplinks else None,
    }


def _forecasts(report):
    """The drain's whole length, as it last foretold it before each moment."""
    drain = (report["drain"] or {}).get("drain", {})

    def after(share):
        moment = share * (report["drain_seconds"] or drain.get("elapsed_seconds", 0))
        told = [each for each in drain.get("forecasts", []) if each["elapsed_seconds"] <= moment]
        return round(told[-1]["elapsed_seconds"] + told[-1]["seconds_left"], 2) if told else None

    plan = round(drain.get("planned_seconds", 0), 2) or None
    return {"plan": plan, "quarter": after(0.25), "half": after(0.5)}


def _seconds(record, ns):
    return round((ns - record.span()[0]) / SECOND_NS, 4)


def _timing(layout, record, status):
    if not record.last("command"):
        return dict.fromkeys(("result", "drain_seconds", "floor_bytes", "floor_seconds"))
    return {
        "result": _RESULTS.get(status, "failed"),
        "drain_seconds": _seconds(record, record.span()[1]) if status == errors.DRAINED else None,
        **replay.floor(layout, record),
    }


def _network(record, series, batches):
    if not series:
        return {}, []
    core_bytes = cap.core_bytes(record, series)
    accounting = pages.reconcile(
        record, batches, cap.core_bytes(record, series, record.span_with_staging())
    )
    at_least, at_most = cap.peak_over_cap(record, series)
    figures = {
        "core_bytes": core_bytes,
        "peak_over_cap": at_least,
        "peak_over_cap_at_most": at_most,
        "accounting": accounting,
        "uplinks": cap.use_over_time(record, series),
    }
    return figures, [*cap.check(record, series), *pages.check_accounting(record, accounting)]


def _moves(record, histories):
    """Guests cannot see a refusal, an abort before the pause, or a restore before they resumed."""

    def both(key, seen):
        return max(seen, record.claimed("moves", key))

    each = histories.values()
    return {
        "guests": len(record.scenario.leaving()),
        "committed": sum(len(one.moves) for one in each),
        "aborted": both(
            "aborted", sum(p["outcome"] == "aborted" for one in each for p in one.pauses)
        ),
        "refused": record.claimed("moves", "refused"),
        "restored": both("restored", sum(one.restored for one in each)),
        "rebooted": sum(one.rebooted for one in each),
    }


def _pauses(record, histories):
    pauses = sorted((p for one in histories.values() for p in one.pauses), key=lambda p: p["ns"])
    return [
        {"at_seconds": _seconds(record, pause["ns"])}
        | {k: v for k, v in pause.items() if k != "ns"}
        for pause in pauses
    ]


def _ranks(values):
    def nearest_rank(percent):
        return values[math.ceil(percent * len(values) / 100) - 1] if values else None

    return {"p50": nearest_rank(50), "p99": nearest_rank(99), "max": nearest_rank(100)}


def _faults(record):
    """In the scenario's order."""
    events = sorted(
        record.strikes() + record.all("missed"), key=lambda event: event.get("index", 0)
    )
    return [
        {
            "do": event["do"],
            "target": event["target"],
            "struck_at_seconds": _seconds(record, event["ns"]) if "hosts" in event else None,
            **{key: event[key] for key in ("hosts", "guest", "why") if key in event},
        }
        for event in events
    ]

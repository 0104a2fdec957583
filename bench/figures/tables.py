"""Markdown tables from the lab's reports."""

_COLUMNS = (
    "run",
    "seed",
    "drain, s",
    "over the floor",
    "core bytes over the floor's",
    "fullest second over the cap",
    "pause p50, p99, worst, ms",
    "aborts",
    "resent pages",
    "worst slowdown",
    "CPU s for each GB",
    "daemon, MiB",
    "audit",
)


def _line(cells):
    return "| " + " | ".join(map(str, cells)) + " |"


def _table(columns, lines):
    return "\n".join([_line(columns), "|---" * len(columns) + "|", *lines])


def row(name, report):
    seconds = report["drain_seconds"]
    return _line(
        [
            name,
            report["seed"],
            f"{seconds:.2f}" if seconds else report["result"],
            f"{seconds / report['floor_seconds']:.3f}" if seconds else "",
            f"{report['core_bytes'] / report['floor_bytes']:.3f}",
            f"{report['peak_over_cap']:.3f}",
            ", ".join(f"{ms or 0:.0f}" for ms in report["pause_ms"].values()),
            report["moves"]["aborted"],
            report["pages"]["resent"],
            f"{report['worst_slowdown']:.1%}",
            f"{report['cpu_seconds'] / report['memory_bytes'] * 1e9:.1f}",
            report["peak_daemon_bytes"] >> 20,
            "passed" if report["audit"]["passed"] else "FAILED",
        ]
    )


def runs(reports):
    return _table(_COLUMNS, [row(name, one) for name, each in reports.items() for one in each])


def breakdown(reports, unit, form):
    """A column for the first report of each run. `unit` is a key of its "breakdown"."""
    parts = {
        name: each[0]["breakdown"][unit]
        for name, each in reports.items()
        if each[0].get("breakdown")
    }
    keys = next(iter(parts.values()), {})
    lines = [_line([key, *(form(one[key]) for one in parts.values())]) for key in keys]
    return _table([unit, *parts], lines)


def limits(report):
    floor, memory = report["floor_bytes"], report["memory_bytes"]
    needed = {
        "cap": floor,
        "network": floor,
        "disk": 2 * floor,
        "first_touch": memory,
        "hash_and_compress": memory,
    }
    lines = [
        _line([key, f"{size / 1e9:.1f}", f"{rate / 1e9:.2f}", f"{size / rate:.1f}"])
        for key, size in needed.items()
        for rate in [report["limits"][key]]
    ]
    return _table(("limit", "GB", "GB/s", "s"), lines)


def everything(reports):
    tables = [
        runs(reports),
        breakdown(reports, "seconds", lambda seconds: f"{seconds:.3f}"),
        breakdown(reports, "core_bytes", lambda size: f"{size / 1e6:.1f} MB"),
        *map(limits, reports.get("deep", [])),
    ]
    return "\n\n".join(tables) + "\n"

"""One short line about one run of `compare`."""

import collections
import json
from pathlib import Path
from typing import Any

LEGEND = """A line has the drain's seconds, the median and worst pause in ms, the core's GB, and the CPU
seconds of all processes. Gangway's also has its daemons' CPU seconds for each GB of memory, the floor,
the seconds for which the uplink was idle at the head, in the middle and at the tail, and the forecasts
at the start and half way. It ends with whatever went wrong, and the audit's verdict."""


def name_of(way: str, stage: str | None) -> str:
    """In the names of files, so that a staged run is never taken for a plain one."""
    return f"staged{stage}" if way == "gangway" and stage else way


def summarize(file: Path) -> str:
    report = json.loads(file.read_text())
    pauses = sorted(pause["ms"] for pause in report["pauses"]) or [0]
    seconds = report["drain_seconds"]
    parts = [
        f"{seconds:.2f}s" if seconds else report["result"].upper(),
        f"pause {pauses[(len(pauses) - 1) // 2]:.0f}/{pauses[-1]:.0f}",
        f"{report['core_bytes'] / 1e9:.2f}GB cpu {report['all_cpu_seconds']:.0f}",
    ]
    if staging := report.get("staging"):
        parts.append(f"staging {staging['seconds']:.1f}s {staging['core_bytes'] / 1e9:.2f}GB")
    if report.get("breakdown"):
        parts += _explanation(report)
    if report.get("drain"):
        parts += [f"{name} {n}" for name, n in _troubles(report, pauses).items() if n]
    if (stolen := report["machine"]["steal"]) >= 0.5:
        parts.append(f"stolen cores {stolen:.1f}")  # by this machine's own hypervisor
    return " ".join([*parts, "ok" if report["audit"]["passed"] else "AUDIT FAILED"])


def _explanation(report: dict[str, Any]) -> list[str]:
    seconds, forecasts = report["breakdown"]["seconds"], report["forecast_seconds"]
    idle = (seconds[f"idle_{part}"] for part in ("at_start", "in_middle", "at_end"))
    return [
        f"{report['cpu_seconds'] / report['memory_bytes'] * 1e9:.1f}/GB",
        f"floor {seconds['floor']:.1f}",
        "idle " + "/".join(f"{part:.1f}" for part in idle),
        "plan " + "/".join(f"{forecasts[when] or 0:.1f}" for when in ("plan", "half")),
    ]


def _troubles(report: dict[str, Any], pauses: list[float]) -> dict[str, int]:
    limit_ms = report["drain"]["drain"]["max_pause_us"] / 1000
    aborted = (move for move in report["drain"]["moves"] if move["outcome"] == "ABORTED")
    return {
        **collections.Counter(f"abort:{move['abort_cause'].lower()}" for move in aborted),
        "late": sum(pause > limit_ms for pause in pauses),
        "resent": report["pages"]["resent"],
        "slowed%": round(100 * report["worst_slowdown"]),
    }

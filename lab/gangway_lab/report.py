"""Audits a lab's record, and makes the report that lab/README.md describes."""

import json
import re
import sys

from . import errors
from .units import format_bytes

_SHOWN = 20  # violations, or warnings


def conclude(layout, file):
    """Writes the report, prints its last line, and returns the exit status."""
    from .audit import findings  # with numpy, which the lab's other commands can do without

    return publish(layout, file, *findings.examine(layout))


def publish(layout, file, report, status):
    for path in filter(None, (layout.report, file)):
        path.write_text(json.dumps(report, indent=1) + "\n")
    violations = report["audit"]["violations"]
    if violations:
        status = errors.VIOLATION
    if status in (errors.ERROR, errors.VIOLATION):
        print_warnings(layout)
    for violation in violations[:_SHOWN]:
        print(f"violation: {violation}")
    if staging := report.get("staging"):
        core = (
            "not measured" if staging["core_bytes"] is None else format_bytes(staging["core_bytes"])
        )
        print(f"staged beforehand in {staging['seconds']:.1f} s, core {core}")
    print(last_line(report), flush=True)
    return status


def last_line(report):
    parts = []
    if (seconds := report["drain_seconds"]) is not None:
        parts.append(f"drain {seconds:.1f} s")
        if report["floor_seconds"]:
            parts.append(f"{seconds / report['floor_seconds']:.2f}x floor")
    elif report["result"]:
        parts.append(f"drain {report['result']}")
    if (pause := report["pause_ms"]["p99"]) is not None:
        parts.append(f"p99 pause {pause:.0f} ms")
    core = report["core_bytes"]
    parts.append("core not measured" if core is None else f"core {format_bytes(core)}")
    parts.append("audit passed" if report["audit"]["passed"] else "audit FAILED")
    return ", ".join(parts)


def print_warnings(layout):
    """The daemons' last warnings, and where the rest is."""
    grave = re.compile(
        r"\b(warn|warning|error|critical|fatal|terminate)\b|^gangwayd:", re.IGNORECASE
    )
    lines = []
    for log in layout.hosts.glob("*/*.log"):
        if log.name.endswith("libvirtd.log"):  # it complains of all that the lab does without
            continue
        found = [
            line for line in log.read_text(errors="replace").splitlines() if grave.search(line)
        ]
        lines += [(line[:300], log.parent.name) for line in found[-3:]]
    for line, host in sorted(lines)[-_SHOWN:]:  # they begin with the time
        print(f"{host}: {line}", file=sys.stderr)
    print(f"lab: the logs are in {layout.root}", file=sys.stderr, flush=True)

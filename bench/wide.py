#!/usr/bin/python3
"""Runs scenarios/wide.toml or scenarios/wide-holder.toml, and prints what docs/scaling.md quotes."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "lab"))

from gangway_lab import arrivals, processes
from gangway_lab.layout import Layout, read_lines
from gangway_lab.units import MIB

IDLE_SECONDS = 6  # of the ten before the drain


def watch_idle_daemons(layout, lab):
    while lab.poll() is None and not read_lines(layout.events):
        time.sleep(0.2)
    daemons = [
        pid
        for pid in processes.descendants(lab.pid)
        if any(word.startswith(f"{layout.hosts}/r") for word in processes.arguments(pid)[2:3])
    ]
    busy = {line["host"] for log in layout.guests.glob("*.jsonl") for line in read_lines(log)}
    idle = [pid for pid in daemons if Path(processes.arguments(pid)[2]).parent.name not in busy]
    if not idle:
        return None
    before = {pid: (processes.cpu_seconds(pid), time.monotonic()) for pid in idle}
    time.sleep(IDLE_SECONDS)
    shares = [
        (processes.cpu_seconds(pid) - cpu) / (time.monotonic() - then)
        for pid, (cpu, then) in before.items()
    ]
    own = [processes.anonymous_bytes(pid) / MIB for pid in idle]
    resident = [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) / 256 for pid in idle]
    return (
        f"idle: {len(idle)} daemons; own memory {spread(own)} MiB, "
        f"with shared code {spread(resident)} MiB; "
        f"CPU {statistics.mean(shares):.3%} of a core on average, at most {max(shares):.3%}"
    )


def spread(values):
    return f"median {statistics.median(values):.1f}, at most {max(values):.1f}"


def seconds_of(move):
    return (move["decided_unix_ms"] - move["opened_unix_ms"]) / 1000


def describe_drain(report):
    moves = report["drain"]["moves"]
    pauses = report["pause_ms"]
    yield (
        f"drain: {report['drain_seconds']} s, floor {report['floor_seconds']:.1f} s; "
        f"core {report['core_bytes'] / report['floor_bytes']:.3f} of the floor's bytes, "
        f"peak {report['peak_over_cap']:.3f} of the cap; {report['cpu_seconds']:.0f} CPU s; "
        f"largest daemon {report['peak_daemon_bytes'] / MIB:.0f} MiB"
    )
    yield f"moves: {report['moves']}; seconds each: {spread([*map(seconds_of, moves)])}"
    yield f"pauses: {pauses}; pages: {report['pages']}"


def describe_loss(layout, report):
    """A move cannot have stalled for longer than it lasted."""
    (fault,) = report["faults"]
    (holder,) = fault["hosts"]
    moves = report["drain"]["moves"]
    struck = report["drain"]["drain"]["started_unix_ms"] + 1000 * fault["struck_at_seconds"]
    heirs = [move for move in moves if move["guest"].startswith("heir")]
    early = sum(move["opened_unix_ms"] < struck for move in heirs)
    caught = [
        move for move in moves if move["opened_unix_ms"] - 3000 < struck < move["decided_unix_ms"]
    ]
    batches = [
        batch
        for home in layout.hosts.iterdir()
        for batch in arrivals.read(layout.host(home.name).arrivals, home.name)
    ]
    kept = {
        name
        for b in batches
        if b.host == holder and b.kept
        for name in memoryview(b.names).cast("Q")
    }
    again = sum(
        len(kept.intersection(memoryview(b.names).cast("Q"))) for b in batches if b.host != holder
    )
    yield (
        f"loss: {holder} at {fault['struck_at_seconds']:.1f} s, when {early} heirs had begun; "
        f"the longest of {len(caught)} moves then lasted {max(map(seconds_of, caught)):.2f} s; "
        f"{again} of the {len(kept)} pages that it had kept crossed again"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--keep", help="a folder for the lab's logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        layout = Layout(arguments.keep or Path(scratch, "lab"))
        command = [arguments.bin / "gangway-lab", "run", arguments.scenario, "--keep", layout.root]
        with subprocess.Popen(command) as lab:
            idle = watch_idle_daemons(layout, lab)
        if layout.report.exists():
            report = json.loads(layout.report.read_text())
            print(idle or "idle: no daemon", *describe_drain(report), sep="\n")
            if report["faults"]:
                print(*describe_loss(layout, report))
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Runs scenarios/wide.toml or scenarios/wide-holder.toml, and prints what journal/large-emulated-runs.md quotes."""

import argparse
import itertools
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


def longest_stall(move, batches):
    """For how long no page crossed to its destination. Another move to that host can hide a part."""
    opened, decided = monotonic(move["opened_unix_ms"]), monotonic(move["decided_unix_ms"])
    times = sorted(batch.ns / 1e9 for batch in batches[move["destination"]])
    times = [opened, *(at for at in times if opened < at < decided), decided]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def monotonic(unix_ms):
    return unix_ms / 1000 - time.time() + time.monotonic()


def pages_in(batches):
    return {name for batch in batches for name in memoryview(batch.names).cast("Q")}


def check_loss(layout, report):
    (struck,) = [event for event in read_lines(layout.events) if event.get("do") == "wipe"]
    (holder,) = struck["hosts"]
    hosts = [home.name for home in layout.hosts.iterdir()]
    batches = {host: arrivals.read(layout.host(host).arrivals, host) for host in hosts}
    kept = pages_in(batch for batch in batches[holder] if batch.kept)
    again = sum(len(kept & pages_in(batches[host])) for host in hosts if host != holder)
    moves = report["drain"]["moves"]
    heirs = [move for move in moves if move["guest"].startswith("heir")]
    late = sum(monotonic(move["opened_unix_ms"]) > struck["ns"] / 1e9 for move in heirs)
    since = [move for move in moves if monotonic(move["decided_unix_ms"]) > struck["ns"] / 1e9]
    stall = max(longest_stall(move, batches) for move in since)
    print(
        f"loss: {holder}, before {late} of {len(heirs)} attempts of heirs; "
        f"longest stall at least {stall:.2f} s, longest move {max(map(seconds_of, since)):.2f} s; "
        f"{again} of the {len(kept)} pages that it had kept crossed again"
    )
    # The audit leaves this out once a source has been struck, as the heirs' rack is.
    arrived = list(itertools.chain.from_iterable(batches.values()))
    twice = sum(len(batch.names) // 8 for batch in arrived) - len(pages_in(arrived))
    drain = report["drain"]["drain"]
    admitted = int(drain.get("resent", 0)) + int(drain["pages"].get("lost_in_flight", 0))
    demands = {
        "it was the only holder": late == len(heirs) and holder.startswith("r03"),
        "moves were open": any(monotonic(m["opened_unix_ms"]) < struck["ns"] / 1e9 for m in since),
        "none stalled for over 3 s": stall <= 3,
        "none of its pages crossed again": again == 0,
        "every page that arrived twice is reported": twice <= admitted,
    }
    if unmet := [demand for demand, met in demands.items() if not met]:
        sys.exit(f"not so: {'; '.join(unmet)}")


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
                check_loss(layout, report)
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())

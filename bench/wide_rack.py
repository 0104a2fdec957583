#!/usr/bin/python3
"""Drains r01 in a lab that is up, and prints what that cost the daemons of each rack.

gangway-lab up scenarios/wide-rack.toml --dir DIR
bench/wide_rack.py DIR [DRAIN OPTIONS]
"""

import json
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "lab"))

from gangway_lab import processes


def counters_of(daemon: int) -> Counter[str]:
    return Counter(
        loop_ms=int(Path(f"/proc/{daemon}/schedstat").read_text().split()[0]) // 10**6,
        daemon_ms=int(1000 * processes.cpu_seconds(daemon)),
    )


def segments_in_rack_of(daemon: int) -> int:
    lines = Path(f"/proc/{daemon}/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def counters_by_rack(lab: Path) -> dict[str, Counter[str]]:
    racks: dict[str, Counter[str]] = defaultdict(Counter)
    for host in json.loads((lab / "lab.json").read_text())["hosts"]:
        racks[host["rack"]].update(counters_of(host["pid"]))
        racks[host["rack"]]["segments"] = segments_in_rack_of(host["pid"])
    return racks


def main(lab: Path, options: list[str]) -> None:
    report = lab / "wide-rack.json"
    command = [str(ROOT / "build/bin/gangway"), "--config", str(lab / "client.toml")]
    before, began = counters_by_rack(lab), time.monotonic()
    subprocess.run(
        [*command, "drain", "r01", "--report", str(report), *options],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    seconds, after = time.monotonic() - began, counters_by_rack(lab)
    drain = json.loads(report.read_text())["drain"]
    gigabytes = int(drain["pages"]["page_bytes"]) / 1e9
    print(f"{seconds:.1f} s, {gigabytes:.2f} GB; {drain['moves']}; {drain['pages']}")
    for rack in sorted(after):
        used = after[rack] - before[rack]
        print(rack, "for each GB:", {name: round(used[name] / gigabytes) for name in used})


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])

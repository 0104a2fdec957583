"""The records that `step collect` wrote on all machines for one drain. Times are Unix seconds."""

import json
import lzma
import math
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def _load(file: Path) -> Json:
    return json.loads(lzma.decompress(file.read_bytes()))


class Records:
    def __init__(self, folders: list[Path]) -> None:
        self.pack_files = [file for each in folders for file in sorted(each.rglob("host.pack"))]
        packs = list(map(_load, self.pack_files))
        seen = (_load(file.with_suffix(".seen")) for file in self.pack_files)
        self.hosts = {each["host"]: each for each in seen}
        calls = (call for each in self.hosts.values() for call in each["calls"])
        self.calls = sorted(calls, key=lambda call: call["at"])
        self.boots = [boot for pack in packs for boot in pack["boots"]]
        self.lines, self.side_lines = self._guests("logs"), self._guests("side_logs")
        self.report: Json = {}  # Gangway's; empty after virsh
        self.status = 0
        self.cap = 0.0  # bits a second; 0 after virsh
        if driver := next((pack for pack in packs if "events" in pack), None):
            events = {event["event"]: event for event in driver["events"]}
            self.began, self.ended = (events[name]["ns"] / 1e9 for name in ("command", "returned"))
            self.cap = events["command"].get("cap", 0)
            self.status = events["returned"]["status"]
            self.report = (driver["drains"] or [self.answered("drains", "report")[-1]["reply"]])[0]
        else:
            self.began = min(call["began"] for call in self.calls)
            self.ended = self.calls[-1]["at"]

    def _guests(self, key: str) -> dict[str, list[Json]]:
        merged: dict[str, list[Json]] = {}
        for boot in self.boots:
            for name, lines in boot[key].items():
                timed = (line | {"at": line["monotonic_ns"] / 1e9} for line in lines)
                merged.setdefault(name, []).extend(timed)
        return {name: sorted(lines, key=lambda line: line["at"]) for name, lines in merged.items()}

    def answered(self, *words: str) -> list[Json]:
        asked = (call for call in self.calls if tuple(call["words"][: len(words)]) == words)
        return [call for call in asked if call["status"] in (0, 3) and call["reply"] is not None]

    def outages(self, host: str) -> list[tuple[float, float]]:
        """From a boot's last sign of life to the next boot."""
        own = [boot for boot in self.boots if boot["host"] == host]
        returns = [boot["events"][0]["ns"] / 1e9 for boot in own[1:]] + [math.inf]
        ended = ((boot, back) for boot, back in zip(own, returns) if not boot["running"])
        return [(boot["last_seen_ns"] / 1e9, back) for boot, back in ended]

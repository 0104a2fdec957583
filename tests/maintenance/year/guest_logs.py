"""Holds the guests' own logs against promises 1 to 3: unchanged, in one place, never restarted
without cause."""

import time
from collections import defaultdict
from dataclasses import dataclass, field

from .cluster import require


@dataclass
class _Life:
    read: int = 0  # lines of its log
    last: dict | None = None
    boots_due: int = 0
    restore_due: str | None = None  # the SHA-256 with which it is to be restored
    dead: set[int] = field(default_factory=set)  # instances that were ended on purpose
    arrivals: list[dict] = field(default_factory=list)  # its first instants on new hosts


class GuestLogs:
    def __init__(self, lab):
        self._lab = lab
        self._lives = defaultdict(_Life)

    def expect_boot(self, name):
        self._lives[name].boots_due += 1

    def expect_restore(self, name, sha256):
        self._lives[name].restore_due = sha256

    def note_killed(self, name):
        """Its present instance was ended on purpose, and may have logged no last line."""
        if last := self.read(name).last:
            self._lives[name].dead.add(last["pid"])

    def last_arrival(self, name, host):
        arrivals = [line for line in self.read(name).arrivals if line["host"] == host]
        require(arrivals, f"{name} has never arrived on {host}, by its own log")
        return arrivals[-1]

    def runs_on(self, name):
        """None if it does not run, or still has a boot or a restore before it."""
        life = self.read(name)
        if life.boots_due or life.restore_due or life.last["pid"] in life.dead:
            return None
        return None if life.last["event"] == "pause" else life.last["host"]

    def read(self, name):
        life = self._lives[name]
        for line in self._lab.log(name)[life.read :]:
            age = (time.monotonic_ns() - line["monotonic_ns"]) / 1e9
            self._judge(life, line, f"{age:.1f} s ago, on {line['host']}, {name}")
            life.read, life.last = life.read + 1, line
        return life

    @staticmethod
    def _judge(life, line, who):
        last = life.last
        require(line["pid"] not in life.dead or line.get("loaded", True), f"{who} came back")
        if line["event"] == "pause":
            require(line["pid"] == last["pid"], f"{who} paused a second instance")
            return
        ended = not last or last["pid"] in life.dead
        require(ended or last["event"] == "pause", f"{who} began to run in a second place")
        life.dead.discard(line["pid"])  # process ids are used again
        if line["event"] == "start":
            require(life.boots_due and ended, f"{who} was booted without cause")
            life.boots_due -= 1
        elif ended:
            require(line["sha256"] == life.restore_due, f"{who} was restored from a wrong image")
            life.restore_due = None
        else:
            require(line["sha256"] == last["sha256"], f"{who} resumed with other memory")
            if line["loaded"]:
                life.arrivals.append(line)

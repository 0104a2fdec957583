"""All that a lab leaves behind, loaded for the audit and the report."""

import math
from dataclasses import dataclass, field

from ..events import Events
from ..layout import read_lines
from ..scenario import Scenario


@dataclass
class Record:
    scenario: Scenario
    events: list[dict]  # see events.py
    logs: dict[str, list[dict]] = field(default_factory=dict)  # by guest, in order of time
    side_logs: dict[str, list[dict]] = field(default_factory=dict)
    drains: list[dict] = field(default_factory=list)  # the migrator's own reports
    skew_ns: int = 0  # by how much two hosts' clocks may differ
    one_in: int = 1  # the logs of arrivals name only this sample of the pages
    unlogged: tuple[str, ...] = ()  # hosts whose logs were destroyed with them

    @classmethod
    def load(cls, layout):
        scenario = layout.load_scenario()
        names = [guest.name for guest in scenario.guests]
        return cls(
            scenario,
            events=sorted(Events(layout.events).read(), key=lambda event: event["ns"]),
            logs={name: read_lines(layout.guest_log(name)) for name in names},
            side_logs={name: read_lines(layout.guest_side_log(name)) for name in names},
            drains=layout.load_drain_reports(),
        )

    def family(self, name):
        return next(guest.family for guest in self.scenario.guests if guest.name == name)

    def all(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def last(self, kind):
        """An empty event if there was none."""
        return next(reversed(self.all(kind)), {})

    def span(self):
        """Of the drain; or, in a lab that gave no command itself, from `up` to the final check."""
        begin = self.last("command") or self.last("up")
        end = self.last("returned") or self.last("final_check")
        return begin.get("ns", 0), end.get("ns", math.inf)

    def span_with_staging(self) -> tuple[float, float]:
        begin, end = self.span()
        return self.last("stage").get("ns", begin), end

    def cap(self):
        return self.last("command").get("cap", self.scenario.cap)

    def claimed(self, *path):
        """A number in the migrator's reports, summed over them."""
        total = 0
        for value in self.drains:
            for key in ("drain", *path):
                value = value.get(key) or {}
            total += int(value or 0)
        return total

    def claimed_pages(self, count: str) -> int:
        """Of the drains and their stagings."""
        return self.claimed("pages", count) + self.claimed("staged", "pages", count)

    def faults(self):
        """The strikes that are failures. A host under a limit is only slow, and excuses nothing."""
        return [strike for strike in self.strikes() if "limit" not in strike]

    def strikes(self):
        """Each fault that struck, with "until": when it was undone, or infinity."""
        undone, found = self.all("undone"), []
        for struck in self.all("struck"):
            same = (e for e in undone if all(e[key] == struck[key] for key in ("do", "hosts")))
            if end := next(same, None):
                undone.remove(end)
            found.append(struck | {"until": end["ns"] if end else math.inf})
        return found

    def lost_power(self, host, after, before):
        return any(
            host in event["hosts"] and after - self.skew_ns <= event["ns"] <= before + self.skew_ns
            for event in self.all("power-off")
        )

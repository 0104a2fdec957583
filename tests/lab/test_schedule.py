"""A fault at a share or at a time cannot miss its drain."""

import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from gangway_lab import scenario as scenarios
from gangway_lab.schedule import Schedule
from harness import Lab, scenario, vms, wait_for

SOURCE, DESTINATION = "r01-h01", "r02-h01"


class Drain:
    """Stands for a cluster. A guest's move is open only while a breakpoint holds it."""

    def __init__(self, folder, at):
        lab = Lab(folder)
        fault = {"at": at, "do": "kill", "target": "source"}
        self.scenario = scenarios.load(lab.write(scenario(vms(), hosts=(1, 2), faults=[fault])))
        self.layout, self.hosts = lab.layout, self.scenario.hosts()
        self.events = self.take_snapshots = Mock()
        self.client = SimpleNamespace(vms=self._vms)
        self.waiting, self._arrived = [guest.name for guest in self.scenario.leaving()], []
        self.layout.guests.mkdir(parents=True)
        for name in self.waiting:
            self._log(name, "start", SOURCE)

    def _log(self, name, event, host):
        with open(self.layout.guest_log(name), "a") as log:
            log.write(json.dumps({"event": event, "host": host}) + "\n")

    def _vms(self):
        return [{"host": DESTINATION, "uncommitted_source": SOURCE} for _ in self.held()]

    def has_breakpoint(self, name):
        return self.layout.guest_log(name).with_suffix(".jsonl.hold-resumed").exists()

    def held(self):
        return list(filter(self.has_breakpoint, self._arrived))

    def move(self, name):
        self.waiting.remove(name)
        self._log(name, "pause", SOURCE)
        self._arrived.append(name)
        self._log(name, "resume", DESTINATION)


@pytest.mark.parametrize("at", ["25%", "0s"])
def test_a_move_is_still_open_when_the_lab_first_looks_after_all_guests_have_left(tmp_path, at):
    drain, injector = Drain(tmp_path, at), Mock()
    injector.strike.return_value.hosts = [SOURCE]
    schedule = Schedule(drain, injector)
    while drain.waiting:
        drain.move(drain.waiting[0])
    assert len(drain.held()) == 1
    schedule.begin()
    schedule.finish()
    injector.strike.assert_called_once_with("kill", "source", [SOURCE], None, index=0)
    assert not drain.held()


def test_a_fault_that_is_not_due_holds_no_move_for_long(tmp_path):
    drain, injector = Drain(tmp_path, "150s"), Mock()
    schedule = Schedule(drain, injector)
    schedule.begin()
    try:
        while drain.waiting:
            (name,) = filter(drain.has_breakpoint, drain.waiting)
            drain.move(name)
            wait_for(lambda: not drain.held())
    finally:
        schedule.finish()
    injector.strike.assert_not_called()

"""The parts of a run on separate machines that need no machines."""

import math
import os
import subprocess
from pathlib import Path

import pytest
from gangway_lab.client import Client
from gangway_lab.errors import BadInput
from gangway_lab.spread import driver, packs, plan
from gangway_lab.spread.declared import Declared

BIN = Path(os.environ.get("GANGWAY_BIN", Path(__file__).parents[2] / "build/bin"))
SCENARIO = Path(__file__).parents[2] / "bench/machines/rehearsal.toml"


def test_a_fault_may_have_its_times():
    assert Declared.parse(["partition", "r02", "3", "9.5"]) == ("partition", "r02", 3, 9.5)
    assert Declared.parse(["partition", "r02"])[2:] == (0, math.inf)


@pytest.mark.parametrize("words", ["kill", "kill r01 3", "kill r01 9 3", "kill r01 3s 9s"])
def test_a_fault_with_bad_times_is_refused(words):
    with pytest.raises(BadInput, match="seconds from the command"):
        Declared.parse(words.split())


def test_one_floor_serves_every_cap_and_ends_a_run_at_three_times_itself(tmp_path):
    (tmp_path / "addresses").write_text("127.0.0.1\n" * 8)
    folder = ["--dir", tmp_path / "plan"]
    addresses = ["--addresses", tmp_path / "addresses"]
    subprocess.run([BIN / "gangway-lab", "prepare", SCENARIO, *addresses, *folder], check=True)
    made = plan.Plan(tmp_path / "plan")
    terms = {"cap": made.scenario.cap, "to": ["r02"]}
    assert driver._deadline(made, terms) == made.scenario.deadline

    subprocess.run([BIN / "gangway-lab", "floor", *folder], check=True)
    found = made.floor(terms)
    assert found["floor_seconds"] == pytest.approx(8 * found["floor_bytes"] / terms["cap"])
    assert made.floor(terms | {"to": ["r03"]}) is None
    assert driver._deadline(made, terms) == 90
    slow = terms | {"cap": 8 * found["floor_bytes"] / 50}
    assert driver._deadline(made, slow) == pytest.approx(150)


def test_a_guest_that_has_come_back_starts_anew_in_the_next_records():
    def line(event, at, **more):
        return {
            "event": event,
            "host": "r01-h01",
            "pid": at,
            "monotonic_ns": at,
            "writes": 7,
            **more,
        }

    log = [line("start", 1), line("pause", 2), line("resume", 5, loaded=True), line("pause", 8)]
    assert packs._guest_log_since(log, 0) == log
    assert packs._guest_log_since(log, 6) == [line("start", 5), line("pause", 8)]
    assert packs._guest_log_since(log, 9) == []


def test_a_cancelled_drain_keeps_its_report_although_that_says_not_safe(tmp_path):
    class Cancelled(Client):
        def start(self, *_, **options):
            return subprocess.Popen(["sh", "-c", "echo '{}'; exit 3"], text=True, **options)

    driver._cancel(Cancelled(None), tmp_path / "drain.json")
    assert (tmp_path / "drain.json").read_text() == "{}\n"

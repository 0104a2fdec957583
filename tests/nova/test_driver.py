"""Nova's driver without a cloud, against a scripted gangwayd."""

import json
import os
import socket
import subprocess
import threading
from pathlib import Path

import pytest
from gangway_nova import agent
from gangway_nova.agent import Agent, AgentError, Claim
from gangway_nova.notes import Notes
from nova_lab import packages

HANG_UP = b""


@pytest.fixture
def claim(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # a socket's name must be short
    monkeypatch.setattr(agent, "_FIRST_RETRY_SECONDS", 0)
    Path("claims").mkdir()
    return Claim(Agent(Path()), "the-instance", "the-migration")


def serve(*replies):
    """Gives each call the next reply. Returns the list to which it adds the calls."""
    calls, listener = [], socket.socket(socket.AF_UNIX)
    listener.bind("socket")
    listener.listen()

    def answer():
        with listener:
            for reply in replies:
                with listener.accept()[0] as connection, connection.makefile("rb") as lines:
                    calls.append(json.loads(lines.readline()))
                    is_raw = isinstance(reply, bytes)
                    connection.sendall(reply if is_raw else json.dumps(reply).encode() + b"\n")

    threading.Thread(target=answer, daemon=True).start()
    return calls


def test_an_unclaimed_migration_is_novas_even_if_gangwayd_is_dead(claim):
    assert not claim.bind("there")


def test_a_claimed_migration_is_never_left_to_nova_for_lack_of_an_answer(claim, monkeypatch):
    Path("claims/the-instance").touch()
    monkeypatch.setattr(agent, "_BIND_SECONDS", 0)
    with pytest.raises(AgentError, match="gangwayd does not answer"):
        claim.bind("there")


@pytest.mark.parametrize("is_claimed", [True, False])
def test_gangwayd_says_whose_a_migration_is(claim, is_claimed):
    Path("claims/the-instance").touch()
    calls = serve(HANG_UP, {"claimed": is_claimed})
    assert claim.bind("there") == is_claimed
    names = {"instance": "the-instance", "migration": "the-migration", "destination": "there"}
    assert calls == [{"call": "bind", **names}] * 2


@pytest.mark.parametrize("outcome", ["moved", "stayed", "cancelled", "unknown"])
def test_no_failure_passes_for_an_outcome(claim, outcome):
    serve(HANG_UP, {"error": "no ledger"}, b'{"state": "sta', {"state": "new"}, {"state": outcome})
    assert claim.outcome(on_arrival=pytest.fail) == outcome


def test_an_arrival_is_signalled_once_and_before_the_outcome(claim):
    calls = serve(*({"state": state} for state in ("pending", "arrived", "arrived", "moved")))
    signalled_after = []
    assert claim.outcome(lambda: signalled_after.append(len(calls))) == "moved"
    assert signalled_after == [2]
    assert [call["seen"] for call in calls] == ["pending", "pending", "arrived", "arrived"]


def test_only_whole_notes_outlast_a_restart(tmp_path):
    notes = Notes(tmp_path / "notes")
    notes.save("first", "one")
    notes.save("second", "two")
    notes.drop("first")
    notes.drop("first")
    (tmp_path / "notes/third.partial").write_text("thr")
    assert Notes(tmp_path / "notes").all() == ["two"]
    assert (tmp_path / "notes").stat().st_mode & 0o077 == 0


@pytest.mark.long
def test_the_gate_and_the_repair_on_novas_own_records(tmp_path):
    """In a process of its own, since Nova's packages replace some of this machine's."""
    paths, way_in = {}, []
    if newer := packages.newer_nova():
        way_in = [packages.write_way_in(newer, tmp_path / "nova")]
    else:
        paths["PYTHONPATH"] = packages.openstack() / packages.MODULES
        paths["PYTHONPYCACHEPREFIX"] = packages.openstack() / "bytecode"
    cases = sorted(Path(__file__).parent.glob("*_cases.py"))
    options = "-qWignore", "--noconftest", "--basetemp", tmp_path / "cases"
    command = *way_in, packages.PYTHON, "-m", "pytest", *options, *cases
    subprocess.run(command, env=os.environ | paths, check=True)

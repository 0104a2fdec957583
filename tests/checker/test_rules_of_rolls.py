"""The rules of group L pass an honest record, and catch each way of doctoring it."""

from types import SimpleNamespace

import pytest

from made_up import A, A2, B, C, assert_caught, call, drain, fault, lives, move, objections
from made_up import record, saw
from verdicts.rules import rolls

RACKS = ["r01", "r02"]


def command(r, roll, step, rack, begin, status=0, is_cut=False):
    facts = dict(roll=roll, step=step, rack=rack, status=status, is_cut=is_cut)
    return saw(r, "command", begin + 2, begin=begin, qemus=[], uncordon=1, unstaged=[], **facts)


def honest():
    """A roll with reboots; one that stops three times; a move and a return; a late drain."""
    it = SimpleNamespace(r=(r := record()))
    lives(r, "web", (A, 0), (C, 12))
    lives(r, "db", (B, 0), (A, 32), (B, 202), (A, 222))
    saw(r, "separate-racks", 1, guests=["web", "db"])

    racks = [dict(name="r01", staging=""), dict(name="r02", staging="s")]
    it.whole = call(r, "roll", 10, 60, dict(racks=racks), 0, ["--reboots"], roll=1, racks=RACKS)
    it.run, it.check = command(r, 1, "run", "r01", 20), command(r, 1, "check", "r01", 28)
    command(r, 1, "run", "r02", 40), command(r, 1, "check", "r02", 50)
    for host, at in ((B, 44), (A, 23), (A2, 25)):
        fault(r, "power-loss", host, at, at + 1)
    it.cordon = dict(name="r01", cordoned=True)
    call(r, "status", 26, 27, dict(unconfirmed=False, racks=[it.cordon]))

    def again(begin, status, *words):
        reply, words = dict(racks=[dict(name="r02", staging="")]), ["--no-stage", *words]
        return call(r, "roll", begin, begin + 9, reply, status, words, roll=2, racks=["r02"])

    it.short = again(100, 1, "--until")
    it.failing, it.failed = again(110, 1), command(r, 2, "run", "r02", 111, status=7)
    it.killed, it.cut = again(120, -9), command(r, 2, "run", "r02", 121, is_cut=True)
    it.last, it.last_check = again(130, 0, "--ran"), command(r, 2, "check", "r02", 131)

    it.move = call(r, "move", 200, 210, guests=["db"], to="r02")
    call(r, "return", 220, 230, racks=["r01"], since=199)
    it.moves = [move("d", "web", A, C, 12), move("d", "db", B, A, 32)]
    it.drain = drain("d", 11, 19, deadline_seconds=2, misses_deadline=True, safe_unix_ms=19_000)
    it.open = it.drain | dict(state="RUNNING")
    call(r, "watch", 15, 16, it.open)
    call(r, "report", 300, 301, dict(drain=it.drain, moves=it.moves))
    return it


DOCTORINGS = [
    ("L1", "left out", lambda it: it.move["args"].update(to="r03")),
    ("L2", "not returned", lambda it: lives(it.r, "db", (B, 0), (A, 32), (B, 202), (A2, 222))),
    ("L2", "not returned", lambda it: it.whole["words"].append("--return")),
    ("L3", "beside ['db']", lambda it: it.run.update(qemus=["db"])),
    ("L3", "beside ['web']", lambda it: lives(it.r, "web", (A, 0), (C, 21))),
    ("L4", "when [] had passed", lambda it: it.check.update(status=1)),
    ("L4", "when run was due", lambda it: it.r["sights"].remove(it.run)),
    ("L4", "when nothing was due", lambda it: it.last["words"].remove("--ran")),
    ("L4", "when check was due", lambda it: it.last_check.update(step="run")),
    ("L4", "after a failure", lambda it: it.cut.update(begin=115)),
    ("L4", "exited with 0", lambda it: it.failing.update(status=0)),
    ("L4", "for no cause", lambda it: it.short["words"].remove("--until")),
    ("L5", "its window", lambda it: it.drain.update(started_unix_ms=101_000)),
    ("L6", "twice", lambda it: it.moves.append(move("d", "db", A, A2, 35))),
    ("L7", "joined", lambda it: it.moves[1].update(destination=C)),
    ("L8", "did not say", lambda it: it.open.update(misses_deadline=False)),
    ("L8", "did not say", lambda it: it.drain.update(misses_deadline=False)),
    ("L8", "was safe", lambda it: it.drain.update(safe_unix_ms=5000)),
    ("L10", "uncordoned", lambda it: it.run.update(uncordon=0)),
    ("L10", f"before {A2}", lambda it: it.r["own_faults"].pop()),
    ("L12", "lost its cordon", lambda it: it.cordon.update(cordoned=False)),
    ("M9", "did not stage", lambda it: it.whole["reply"]["racks"][1].update(staging="")),
    ("M9", "--no-stage", lambda it: it.last["reply"]["racks"][0].update(staging="s")),
]


def test_an_honest_record_passes():
    assert objections(rolls, honest().r) == []


@pytest.mark.parametrize("promise, words, doctor", DOCTORINGS)
def test_a_doctored_record_is_caught(promise, words, doctor):
    doctor(it := honest())
    assert_caught(rolls, it.r, promise, words)

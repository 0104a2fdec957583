"""The rules of group M pass an honest record, and catch each way of doctoring it."""

from types import SimpleNamespace

import pytest

from made_up import A, B, C, assert_caught, call, drain, fault, lives, move, objections, record, saw
from verdicts.rules import stagings


def stage(r, begin, **args):
    reply = dict(id="s", kind="STAGE_PAGES", state="RUNNING", to=["r02"], cap_bits_per_second=4e6)
    reply |= dict(safe_to_switch_off=False, moves=dict(committed=0))
    reply["staged"] = dict(guests=1, staged_guests=1, shortfalls=[])
    return call(r, "stage", begin, begin + 5, reply, places=["r01"], **args)


def honest():
    """A staging, its repeat, a dry run, and the drain."""
    it = SimpleNamespace(r=(r := record()))
    lives(r, "web", (A, 0), (B, 52))
    it.first, it.repeat = stage(r, 10, to=["r02"], cap=4e6), stage(r, 20, to=None, cap=None)
    r["uplinks"] = {"r01 out": [[11, 490_000], [51, 4e6]], "r02 in": [[11, 490_000]]}
    r["gangs"] = [dict(begin=11, twice=0)]
    it.plan = dict(staging="s", staged_bytes=1)
    call(r, "staged-plan", 40, 41, it.plan, places=["r01"])
    it.begun = drain("s", 50, 50, state="RUNNING", cap_bits_per_second=40e6)
    call(r, "drain", 50, 51, it.begun, places=["r01"], cap=40e6)
    it.ended, it.move = drain("s", 50, 55, resent=0), move("s", "web", A, B, 52)
    call(r, "report", 60, 61, dict(drain=it.ended, moves=[it.move]))
    it.erasure = saw(r, "erasure", 70, after="its drain", left=4096)
    return it


def resend_after(do):
    return lambda it: (fault(it.r, do, B, 30, 31), it.ended.update(resent=9))


DOCTORINGS = [
    ("M1", "called safe", lambda it: it.first["reply"].update(safe_to_switch_off=True)),
    ("M1", "stopped", lambda it: lives(it.r, "web", (A, 0), (A, 12), (B, 52))),
    ("M2", "other memory", lambda it: it.r["logs"]["web"][2].update(sha256="y")),
    ("M3", "did not adopt", lambda it: it.begun.update(id="d")),
    ("M3", "7 pages", lambda it: it.r["gangs"][0].update(twice=7)),
    ("M4", "r01 out", lambda it: it.r["uplinks"]["r01 out"].append([21, 510_000])),
    ("M4", "r02 in", lambda it: it.r["uplinks"]["r02 in"].append([12, 510_000])),
    ("M4", "its own cap", lambda it: it.begun.update(cap_bits_per_second=4e6)),
    ("M5", "9 pages", resend_after("kill")),
    ("M6", "after its drain", lambda it: it.erasure.update(left=10**6)),
    ("M7", "exited with 3", lambda it: it.first.update(status=3)),
    ("M7", "exited with 0", lambda it: it.first["reply"]["staged"].update(guests=2)),
    ("M7", "1 of 2", lambda it: lives(it.r, "db", (A, 0))),
    ("M8", "dry run", lambda it: it.plan.update(staged_bytes=0)),
    ("M8", "staged rack", lambda it: it.move.update(destination=C)),
    ("M10", "the id", lambda it: it.repeat["reply"].update(id="t")),
    ("M10", "the to", lambda it: it.repeat["reply"].update(to=[])),
    ("M10", "the cap", lambda it: it.repeat["reply"].update(cap_bits_per_second=40e6)),
]


def test_an_honest_record_passes():
    assert objections(stagings, honest().r) == []


def test_a_lost_disk_excuses_resends():
    resend_after("wipe")(it := honest())
    assert objections(stagings, it.r) == []


@pytest.mark.parametrize("promise, words, doctor", DOCTORINGS)
def test_a_doctored_record_is_caught(promise, words, doctor):
    doctor(it := honest())
    assert_caught(stagings, it.r, promise, words)

"""The rules of group N pass an honest record, and catch each way of doctoring it."""

from types import SimpleNamespace

import pytest

from made_up import A, B, C, assert_caught, call, objections, record, saw
from verdicts.rules import definitions

WHOLE = dict(state="shut off", autostart=True, xml="x", tpm="t", variables="v")


def honest():
    it = SimpleNamespace(r=(r := record()))
    it.moved = dict(guest="uefi", destination=B, reason="")
    it.stayed = dict(guest="saved", destination="", reason="it has a managed save")
    it.call = call(r, "drain", 10, 20, dict(definitions=[it.moved, it.stayed]), 3, places=["r01"])
    it.after = dict(uefi={B: dict(WHOLE)}, saved={A: WHOLE})
    before = dict(uefi={A: WHOLE}, saved={A: WHOLE})
    saw(r, "definitions", 30, call=it.call, staying=["saved"], before=before, after=it.after)
    return it


DOCTORINGS = [
    ("N1", "defined on []", lambda it: it.after["uefi"].clear()),
    ("N1", "defined on ['", lambda it: it.after["uefi"].update({C: WHOLE})),
    ("N1", "the state", lambda it: it.after["uefi"][B].update(state="running")),
    ("N1", "the xml", lambda it: it.after["uefi"][B].update(xml="y")),
    ("N1", f"not on {C}", lambda it: it.moved.update(destination=C)),
    ("N1", "no cause", lambda it: it.after.update(uefi={A: WHOLE})),
    ("N2", "exited with 0", lambda it: it.call.update(status=0)),
    ("N2", "the drain says", lambda it: it.stayed.update(reason="")),
    ("N2", "cannot be whole", lambda it: it.after.update(saved={B: WHOLE})),
    ("N4", "the autostart", lambda it: it.after["uefi"][B].update(autostart=False)),
    ("N4", "the tpm", lambda it: it.after["uefi"][B].pop("tpm")),
    ("N4", "the variables", lambda it: it.after["uefi"][B].update(variables="blank")),
]


def test_an_honest_record_passes():
    assert objections(definitions, honest().r) == []


@pytest.mark.parametrize("promise, words, doctor", DOCTORINGS)
def test_a_doctored_record_is_caught(promise, words, doctor):
    doctor(it := honest())
    assert_caught(definitions, it.r, promise, words)

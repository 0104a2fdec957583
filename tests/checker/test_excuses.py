"""Rules 8, 11 and 14 pass what is right, and still catch what differs from it in one fact."""

import pytest

from independent import rules
from independent.record import Fault
from test_rules import GUEST, change, honest, last, line, stall, undo_the_handover


def hold(record, guest, seconds):
    stall(record)
    record.holds.append([guest, 2, 2 + seconds])


def reboot_before_the_first_start(record, fault, host="r1-h1", struck="r1-h2", at=0.1):
    record.calls[0].arguments = [f"checker/{GUEST}.toml"]
    record.faults.append(Fault(fault, [struck], at, 3))
    change(last(record, "events").reply[0], unix_ms=44_000)
    event = dict(subject=GUEST, kind="rebooted", drain="", actor="", unix_ms=900)
    last(record, "events").reply.insert(0, dict(event, text=f"on {host}, because r1-h2 is off"))


def restore_before_it_ran_there(record, fault):
    undo_the_handover(record)
    del record.guests[GUEST][2], record.writers[1]
    change(record.faults[0], do=fault)
    record.rests.append(dict(record.rests[0], at=60))
    change(last(record, "events").reply[0], unix_ms=17_900, text="on r1-h1, from its instance")


def export_a_domain(record, sha256):
    change(line(record, 1), image_sha256="large blocks")
    change(last(record, "vm export-image").reply, sha256=sha256)


CASES = {
    "held by the campaign": (8, False, lambda r: hold(r, GUEST, 6)),
    "held for a small part of the pause": (8, True, lambda r: hold(r, GUEST, 1)),
    "another guest was held": (8, True, lambda r: hold(r, "other", 6)),
    "first host lost": (11, False, lambda r: reboot_before_the_first_start(r, "power-loss")),
    "first host not lost": (11, True, lambda r: reboot_before_the_first_start(r, "kill")),
    "another host than the one blamed was lost": (
        11,
        True,
        lambda r: reboot_before_the_first_start(r, "power-loss", struck="r2-h2"),
    ),
    "first host lost only after the event": (
        11,
        True,
        lambda r: reboot_before_the_first_start(r, "power-loss", at=0.99),
    ),
    "first start elsewhere": (
        11,
        True,
        lambda r: reboot_before_the_first_start(r, "wipe", "r2-h2"),
    ),
    "destination lost": (11, False, lambda r: restore_before_it_ran_there(r, "power-loss")),
    "destination not lost": (11, True, lambda r: restore_before_it_ran_there(r, "kill")),
    "a domain's large blocks": (14, False, lambda r: export_a_domain(r, "large blocks")),
    "other bytes of a domain": (14, True, lambda r: export_a_domain(r, "other")),
}


@pytest.mark.parametrize("name", CASES)
def test_only_the_right_case_is_excused(name):
    promise, objects, doctor = CASES[name]
    record = honest()
    doctor(record)
    assert (promise in {violation.promise for violation in rules.check(record)}) == objects

"""Rules 8, 11, 13 and 38 pass what is right, and still catch what differs from it in one fact."""

from dataclasses import replace

import pytest

from independent import rules
from independent.record import Call, Fault
from test_rules import GUEST, change, honest, last, line, reboot, stall, undo_the_handover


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


def boot_a_domain(record, started="linux-1", host=None, seconds_before=1):
    first = line(record, 0)
    record.guests["linux-1"] = [first, replace(first, at=50, pid=9)]
    begin = 50 - seconds_before
    record.calls.append(Call("virsh start", [started, host or first.host], begin, begin + 2, 0))


def reboot_after_the_commit(record, domains, host="r2-h1", fault="power-loss"):
    """`domains` is as on separate machines: each one's name, and whether it has autostart."""
    reboot(record)
    change(line(record, 3), host=host)
    change(record.faults[0], do=fault)
    record.domains = domains
    record.calls = record.said("drain", "drains report")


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
    "a domain that was started": (38, False, boot_a_domain),
    "another domain was started": (38, True, lambda r: boot_a_domain(r, started="linux-2")),
    "it was started on another host": (38, True, lambda r: boot_a_domain(r, host="r2-h2")),
    "it was started long before": (38, True, lambda r: boot_a_domain(r, seconds_before=20)),
    "a domain has no image": (13, False, lambda r: reboot_after_the_commit(r, {GUEST: True})),
    "only another is a domain": (13, True, lambda r: reboot_after_the_commit(r, {"other": True})),
    "autostart": (38, False, lambda r: reboot_after_the_commit(r, {GUEST: True})),
    "no autostart": (38, True, lambda r: reboot_after_the_commit(r, {GUEST: False})),
    "autostart elsewhere": (38, True, lambda r: reboot_after_the_commit(r, {GUEST: True}, "r2-h2")),
    "autostart with no new boot": (
        38,
        True,
        lambda r: reboot_after_the_commit(r, {GUEST: True}, fault="kill"),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_only_the_right_case_is_excused(name):
    promise, objects, doctor = CASES[name]
    record = honest()
    doctor(record)
    assert (promise in {violation.promise for violation in rules.check(record)}) == objects

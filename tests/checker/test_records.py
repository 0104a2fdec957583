"""The rules of rules/records.py pass an honest record, and catch each way of doctoring it."""

import copy

import pytest

from independent import rules
from independent.rules import records
from test_rules import call, change, honest, last, tell


def complete():
    """The honest record, with the fields that only these rules read."""
    record = honest()
    tell(record, compress=True, verify_full=False, cpu_cores=0)
    for report in record.said("drains report"):
        report.reply["restarts"] = []
        report.reply["drain"]["moves"].update(restored=0, rebooted=0)
    for listed in record.said("vm list"):
        listed.reply[0].update(dict.fromkeys(records.IDENTITY, ""))
    record.calls.append(copy.deepcopy(last(record, "events")))
    for rest in record.rests:
        (vm,) = rest["vms"]
        vm["name"], rest["definitions"] = "linux-1", {"linux-1": [[vm["host"], True, False]]}
    return record


def define(record, *definitions):
    record.rests[1]["definitions"]["linux-1"] = list(definitions)


DOCTORINGS = {
    "an event is lost": (50, lambda r: last(r, "events").reply.clear()),
    "a restart is not counted": (
        51,
        lambda r: last(r, "drains report").reply["restarts"].append(dict(kind="restored")),
    ),
    "a repeat changes the cap": (52, lambda r: change(r.calls[2].reply, cap_bits_per_second=1)),
    "an open move ignores a pause": (53, lambda r: call(r, "drains pause", 12, "d")),
    "one replica after a commit": (54, lambda r: r.calls[4].reply[0]["image_hosts"].pop()),
    "a tenant is lost": (55, lambda r: change(last(r, "vm list").reply[0], tenant="other")),
    "a domain becomes transient": (56, lambda r: define(r, ["r2-h2", False, False])),
    "a definition stays behind": (
        56,
        lambda r: define(r, ["r1-h1", True, False], ["r2-h2", True, False]),
    ),
}


def test_an_honest_record_passes():
    assert rules.check(complete(), [records]) == []


@pytest.mark.parametrize("name", DOCTORINGS)
def test_a_doctored_record_is_caught(name):
    promise, doctor = DOCTORINGS[name]
    record = complete()
    doctor(record)
    assert {violation.promise for violation in rules.check(record, [records])} == {promise}

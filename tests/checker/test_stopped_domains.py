"""A domain that went down with its host stays listed. The rules allow that, and no more."""

import pytest

from made_up import A, B, call, drain, record
from verdicts.rules import domains, places
from verdicts.story import Story, is_settled

ADVICE = f"it went down with {A}; start it with `virsh start` on {A}, or run `gangway vm forget`"
DOWN = dict(name="db", host=A, state="stopped", last_error=ADVICE)
DOWN |= dict(destination="", uncommitted_source="", image_hosts=[])
HEALTHY = dict(hosts=[], store=[], open_drains=[], disputes=[], images=dict(under_replicated=0))


def test_only_one_that_can_be_started_is_at_rest():
    assert is_settled([DOWN], HEALTHY)
    assert not is_settled([DOWN | dict(last_error="run `gangway vm settle`")], HEALTHY)
    assert not is_settled([DOWN | dict(destination=B)], HEALTHY)


@pytest.mark.parametrize(
    "state, named, is_allowed",
    [("stopped", [f"db on {A}"], True), ("stopped", [], False), ("paused", [f"db on {A}"], False)],
)
def test_a_safe_rack_may_have_one_that_its_drain_names(state, named, is_allowed):
    r = record(members={})
    safe = dict(places=["r01"], safe_to_switch_off=True, inactive_domains=named)
    call(r, "watch", 10, 11, drain("d-1", 1, 10, **safe))
    call(r, "vms", 12, 13, dict(vms=[DOWN | dict(state=state)]))
    assert (not list(places.safe_is_safe(Story(r)))) == is_allowed


@pytest.mark.parametrize(
    "host, state, is_allowed", [(A, "shut off", True), (B, "shut off", False), (A, "paused", False)]
)
def test_it_must_be_shut_off_where_it_is_listed(host, state, is_allowed):
    found = dict(copies={host: dict(state=state, persistent=True)}, qemus=[])
    rest = dict(at=10, settled=True, vms=[DOWN], libvirt=dict(db=found))
    r = record(domains=dict(db={}), rests=[rest])
    assert (not list(domains.domains_do_as_their_owners_say(Story(r)))) == is_allowed

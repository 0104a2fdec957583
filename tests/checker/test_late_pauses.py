"""A finished drain's figures may follow a pause that is told late. Both checkers pass that, and
catch each record that differs from it in one fact."""

import copy

import pytest

from independent.record import Call, Record
from independent.rules import outcomes
from independent.rules.story import Story as CampaignStory
from verdicts.client import slim
from verdicts.rules.guests import outcomes_stand
from verdicts.rules.operators import totals_agree_with_the_list
from verdicts.story import Story

# Three moves: the pauses that they list, and the figures that follow.
STAGES = {
    "early": ((100, 0, 0), (100, 100, 100), 0),
    "between": ((100, 700, 0), (100, 700, 700), 1),
    "late": ((100, 700, 900), (700, 900, 900), 2),
}


def report(stage, listed=None, **wrong):
    _, (p50, p99, longest), over = STAGES[stage]
    totals = dict(guests=3, committed=0, aborted=3, redirected=0, moving=0, restored=0, rebooted=0)
    totals.update(pauses_over_limit=over, pauses_cancelled=0, broken_promises=0)
    drain = dict(id="d", state="FINISHED", places=["r1"], started_unix_ms=0, elapsed_seconds=5)
    drain.update(max_pause_us=300_000, refusals=[], moves=totals, worst_slowdown=0)
    drain.update(pause=dict(p50_ms=p50, p99_ms=p99, max_ms=longest), pages=dict(wire_bytes=9))
    for key, value in wrong.items():
        parts = (drain, totals, drain["pause"], drain["pages"])
        next(part for part in parts if key in part)[key] = value
    move = dict(gang="d", guest="g", source="r1-h1", destination="r2-h1", outcome="ABORTED")
    move.update(opened_unix_ms=1000, decided_unix_ms=2000, handed_over_unix_ms=0)
    pauses = STAGES[listed or stage][0]
    moves = [dict(move, id=str(i), known_pause_us=1000 * ms) for i, ms in enumerate(pauses)]
    return dict(drain=drain, moves=moves, restarts=[])


def watch(stage, **wrong):
    return report(stage, **wrong)["drain"]


def timed(replies, overlapping):
    """(reply, begin, end). The first few calls begin together."""
    return [(each, 10 + n * (n >= overlapping), 10.5 + n) for n, each in enumerate(replies)]


def campaign_objects(replies, overlapping=0):
    record = Record({"r1-h1": "r1", "r2-h1": "r2"}, 1)
    for reply, begin, end in timed(replies, overlapping):
        verb = "drains report" if "drain" in reply else "drains watch"
        record.calls.append(Call(verb, ["d"], begin, end, 0, reply))
    story = CampaignStory(record)
    rules = outcomes.finished_drains_stay, outcomes.totals_add_up
    return [found for rule in rules for found in rule(record, story)]


def verdict_objects(replies, overlapping=0):
    calls = [
        dict(op="report" if "drain" in reply else "watch", args={}, ok=True, reply=slim(reply))
        | dict(begin=begin, end=end)
        for reply, begin, end in timed(replies, overlapping)
    ]
    story = Story(dict(racks={}, calls=calls, own_faults=[], unix=0, lab=[], logs={}, rests=[]))
    return [*outcomes_stand(story), *totals_agree_with_the_list(story)]


ALLOWED = {
    "nothing changes": [watch("early"), report("early"), watch("early")],
    "a report follows its list": [report("early"), report("late"), watch("late")],
    "a later report bears it out": [watch("early"), watch("late"), report("late")],
    "one of two has told": [report("early"), watch("between"), report("late")],
}
WRONG = dict(p50_ms=701, p99_ms=899, max_ms=901, worst_slowdown=0.1, pauses_over_limit=3)
WRONG.update(pauses_cancelled=1, broken_promises=1, aborted=4, wire_bytes=10)
CAUGHT = {
    "the list is as before": [report("early"), report("late", listed="early")],
    "the figures stay behind": [report("early"), report("early", listed="late")],
    "every list is as before": [report("early"), watch("late"), report("early")],
    "the only list is older": [report("early"), watch("late")],
    "there is no list": [watch("early"), watch("late")],
    "the figures go back": [report("early"), watch("late"), watch("early"), report("late")],
    "the list goes back": [report("late"), report("early")],
    "only the median changes": [report("late"), watch("late", p50_ms=100)],
}
for key, value in WRONG.items():
    CAUGHT[f"a report's {key}"] = [report("early"), report("late", **{key: value})]
    CAUGHT[f"a watcher's {key}"] = [report("early"), watch("late", **{key: value}), report("late")]
CHECKERS = pytest.mark.parametrize("objects", (campaign_objects, verdict_objects))


@CHECKERS
@pytest.mark.parametrize("name", ALLOWED)
def test_figures_may_follow_the_list(objects, name):
    assert objects(copy.deepcopy(ALLOWED[name])) == []


@CHECKERS
@pytest.mark.parametrize("name", CAUGHT)
def test_a_near_miss_is_caught(objects, name):
    assert objects(copy.deepcopy(CAUGHT[name]))


@CHECKERS
@pytest.mark.parametrize("listed", ("early", "late"))
def test_an_unreadable_record_excuses_no_change_without_one_of_the_list(objects, listed):
    replies = [report("early"), report("late", listed, max_ms=2000)]
    for reply in replies:
        reply["drain"]["moves"]["unreadable"] = 1
    assert bool(objects(replies)) == (listed == "early")


@CHECKERS
@pytest.mark.parametrize("order", (1, -1))
@pytest.mark.parametrize("wrong", (None, "max_ms", "worst_slowdown", "broken_promises"))
def test_the_first_watchers_are_held_to_each_other(objects, order, wrong):
    other = watch("late", **{wrong: WRONG[wrong]}) if wrong else watch("early")
    replies = [other, watch("late")][::order] + [report("late")]
    assert bool(objects(replies, overlapping=2)) == bool(wrong)

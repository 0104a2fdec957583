"""Each excuse in verdicts/rules/ covers its own case, and none that differs from it in one fact."""

from types import SimpleNamespace

import pytest

from verdicts.rules.answers import was_stopped
from verdicts.rules.domains import domains_do_as_their_owners_say
from verdicts.rules.drains import drains_end
from verdicts.rules.places import is_on_hung_disks
from verdicts.story import Story, lost_every_replica


def record(
    cordoned=(True, True),
    neighbour="r02-h03",
    group="apart",
    separate=True,
    refused=("left",),
    guests=2,
    to=("r02",),
    listed=True,
    deleted_on=None,
):
    """r02-h01 hangs, r02-h02 is cordoned, and r02-h03 runs a guest of the same group."""
    racks = {host: host[:3] for host in ("r01-h01", "r02-h01", "r02-h02", "r02-h03")}

    def call(op, at, reply):
        return dict(op=op, args={}, begin=at, end=at + 0.1, ok=True, reply=reply)

    def status(at, is_cordoned):
        hosts = [
            dict(name=host, rack=rack, cordoned=host == "r02-h02" and is_cordoned)
            for host, rack in racks.items()
        ]
        return call("status", at, dict(hosts=hosts, unconfirmed=False))

    vms = [dict(name="left", host="r01-h01", group="apart")]
    vms += [dict(name="moved", host=neighbour, group=group)]
    drain = dict(id="d", state="FINISHED", started_unix_ms=10_000, elapsed_seconds=130, to=to)
    drain.update(stalled_on="r02-h01", refusals=[dict(guest=name) for name in refused])
    drain.update(moves=dict(committed=1, guests=guests), places=["r01"])
    calls = [status(20, cordoned[0]), status(100, cordoned[1]), call("watch", 141, drain)]
    if deleted_on:
        calls += [call("vms", 11, dict(vms=[dict(name="gone", host=deleted_on, group="")]))]
        calls += [call("delete", 12, {}) | dict(args=dict(name="gone"))]
    return dict(
        racks=racks,
        calls=calls + [call("vms", 100, dict(vms=vms))] * listed,
        own_faults=[dict(do="hung-disk", hosts=["r02-h01"], begin=12, end=150)],
        group_rules={"apart": dict(separate=separate)},
        unix=0,
        lab=[],
        logs={},
        rests=[],
    )


def objections(**facts):
    return [promises for promises, _, _ in drains_end(Story(record(**facts)))]


def test_a_guest_that_had_no_other_host_is_excused():
    assert objections() == []
    assert objections(guests=3, deleted_on="r01-h01") == []


NEAR_MISSES = {
    "a host was uncordoned at first": dict(cordoned=(False, True)),
    "a host was uncordoned later": dict(cordoned=(True, False)),
    "the group's other guest is on the cordoned host": dict(neighbour="r02-h02"),
    "the neighbour is of another group": dict(group="other"),
    "the group may share a host": dict(separate=False),
    "a guest without a group was left too": dict(refused=("left", "plain"), guests=3),
    "a guest was left, and not named": dict(guests=3),
    "the guest that was deleted was elsewhere": dict(guests=3, deleted_on="r02-h03"),
    "one was deleted, and another not named": dict(guests=4, deleted_on="r01-h01"),
    "no guest is named": dict(refused=(), guests=1),
    "the drain could use any rack": dict(to=()),
    "nobody listed the guests": dict(listed=False),
}


@pytest.mark.parametrize("name", NEAR_MISSES)
def test_one_other_fact_takes_the_excuse_away(name):
    assert objections(**NEAR_MISSES[name]) == ["A4 E15"]


def leftovers(
    fault="kill-libvirtd",
    struck="a",
    at=1.5,
    ok=False,
    state="shut off",
    moves=(),
    stayed=False,
    listed_on=None,
):
    """`virsh migrate` took the domain from a to b, from 1 s to 2 s, and a still defines it."""
    act = dict(domain="d", host="a", verb="migrate", what="place", begin=1, end=2, ok=ok)
    copies = {"a": dict(state=state, persistent=True), "b": dict(state="running", persistent=True)}
    rest = dict(at=9, vms=[], settled=False, libvirt={"d": dict(copies=copies, qemus=[])})
    faults = [dict(do=fault, hosts=[struck], begin=at, end=5)]
    faults += [dict(do="power-loss", hosts=["a"], begin=6, end=7)] * bool(listed_on)
    listed = dict(vms=[dict(name="d", host=listed_on)])
    calls = [dict(op="vms", args={}, begin=5, end=5.1, ok=True, reply=listed)] * bool(listed_on)
    at_home = {"a": dict(state="running", persistent=True)}
    rests = [dict(rest, at=6, libvirt={"d": dict(copies=at_home, qemus=[])})] * stayed + [rest]
    facts = dict(acts=[act], rests=rests, domains={"d": {}}, own_faults=faults)
    story = Story(dict(facts, racks={}, calls=calls, lab=[], logs={}))
    for n, (source, destination) in enumerate(moves):
        story.moves[n] = SimpleNamespace(
            guest="d", source=source, destination=destination, opened=6, handed_over=7
        )
    return [promises for promises, _, _ in domains_do_as_their_owners_say(story)]


def test_a_definition_that_an_interrupted_virsh_has_left_is_excused():
    assert leftovers() == leftovers(moves=[("c", "b")]) == []


@pytest.mark.parametrize(
    "facts",
    [
        dict(fault="kill"),
        dict(struck="b"),
        dict(at=0.5),
        dict(at=3),
        dict(ok=True),
        dict(state="paused"),
        dict(stayed=True),
        dict(listed_on="a"),
        dict(moves=[("a", "b")]),
        dict(moves=[("b", "a")]),
    ],
    ids=str,
)
def test_any_other_second_definition_is_not(facts):
    assert leftovers(**facts) == ["B4 H3 K1"]


def is_excused(hung=("a", "b"), fault="hung-disk", until=60, again=("a", "c"), commits=()):
    """An image is listed on a and b at 10 s, nowhere at 50 s, and `again` at 70 s."""
    calls = [
        dict(op="vms", args={}, begin=at, end=at + 0.1, ok=True)
        | dict(reply=dict(vms=[dict(name="g", image_hosts=hosts)]))
        for at, hosts in ((10, ("a", "b")), (50, ()), (70, again))
    ]
    faults = [dict(do=fault, hosts=list(hung), begin=12, end=until)]
    story = Story(dict(calls=calls, own_faults=faults, racks={}, lab=[], logs={}, rests=[]))
    story.commits["g"] = [SimpleNamespace(decided=at) for at in commits]
    return is_on_hung_disks(story, "g", story.lists[1][0])


def test_an_image_is_not_lost_while_all_its_disks_hang():
    assert is_excused()


@pytest.mark.parametrize(
    "change",
    [
        dict(hung=("a",)),
        dict(fault="pause"),
        dict(until=15),
        dict(again=()),
        dict(again=("c",)),
        dict(commits=[60]),
    ],
)
def test_any_other_missing_image_is_lost(change):
    assert not is_excused(**change)


def destroyed(hosts=("a", "b"), do="corrupt", gap=0.5, commit=1):
    faults = [SimpleNamespace(do=do, hosts=[h], begin=10 + n * gap) for n, h in enumerate(hosts)]
    lists = [(SimpleNamespace(end=9), {"web": dict(image_hosts=["a", "b"])})]
    lists.append((SimpleNamespace(end=15), {"web": dict(image_hosts=["b"])}))
    commits = {"web": [SimpleNamespace(decided=commit)]}
    return lost_every_replica(
        SimpleNamespace(faults=faults, lists=lists, commits=commits), "web", 60
    )


def test_an_image_is_excused_only_if_every_replica_was_destroyed_at_once():
    assert destroyed()
    for fact in (dict(hosts=("a", "c")), dict(do="power-loss"), dict(gap=30), dict(commit=20)):
        assert not destroyed(**fact), fact


@pytest.mark.parametrize(
    "status, started, stopped, is_excused",
    [(-15, 9.8, "a", True), (-15, 8, "a", False), (-15, 9.8, "b", False), (-6, 9.8, "a", False)],
)
def test_only_a_daemon_that_is_starting_may_die_of_sigterm(status, started, stopped, is_excused):
    story = Story.__new__(Story)
    story.faults = [
        SimpleNamespace(do="kill", hosts=["a"], begin=5, end=started),
        SimpleNamespace(do="stop", hosts=[stopped], begin=9.9, end=12),
    ]
    assert was_stopped(story, dict(ns=10e9, host="a", status=status)) == is_excused

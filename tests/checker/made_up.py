"""Builds small records by hand, to show that a rule of verdicts/ can object."""

from verdicts.story import Story

A, A2, B, C = "r01-h01", "r01-h02", "r02-h01", "r03-h01"


def record(**more):
    empty = {key: [] for key in ("calls", "sights", "own_faults", "lab", "acts", "gangs")}
    racks = {host: host[:3] for host in (A, A2, B, C)}
    return empty | dict(racks=racks, unix=0, logs={}, lives={}, domains={}, uplinks={}) | more


def call(r, op, begin, end, reply=None, status=0, words=(), **args):
    made = dict(op=op, args=args, begin=begin, end=end, reply=reply, status=status, said="")
    r["calls"].append(made | dict(via="cli", ok=status in (0, 3), words=list(words)))
    return r["calls"][-1]


def saw(r, kind, at, **facts):
    r["sights"].append(dict(kind=kind, at=at, **facts))
    return r["sights"][-1]


def fault(r, do, host, begin, end):
    r["own_faults"].append(dict(do=do, hosts=[host], begin=begin, end=end))


def lives(r, name, *stays):
    """Its log, from (host, since) for each of its processes."""
    r["domains"][name], r["logs"][name] = {}, []
    for (host, since), (_, until) in zip(stays, [*stays[1:], (None, 1000)]):
        first = dict(event="resume", loaded=True) if since else dict(event="start")
        for at, line in ((since, first), (until - 0.1, dict(event="pause"))):
            r["logs"][name].append(
                line | dict(monotonic_ns=at * 1e9, host=host, pid=since, sha256="x")
            )


def drain(name, begin, end, **more):
    made = dict(id=name, state="FINISHED", started_unix_ms=begin * 1000)
    return made | dict(elapsed_seconds=end - begin) | more


def move(gang, guest, source, destination, at):
    times = dict(opened=at - 1, handed_over=at, decided=at + 0.5)
    made = dict(id=f"{guest}-{at}", gang=gang, guest=guest, source=source, destination=destination)
    return made | dict(outcome="COMMITTED") | {f"{k}_unix_ms": v * 1000 for k, v in times.items()}


def objections(module, r):
    return [(promises, text) for rule in module.RULES for promises, _, text in rule(Story(r))]


def assert_caught(module, r, promise, words):
    found = objections(module, r)
    assert any(promise in promises.split() and words in text for promises, text in found), found

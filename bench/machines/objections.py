"""Holds the clients' answers against what the guests, libvirt and the kernel showed.

These are the rules for domains that `tests/checker/check spread` lacks. Each yields its objections.
Their labels are those of tests/checker/PROMISE-LIST.md, or the numbers of the six promises.
"""

import math
from collections.abc import Iterator

from records import Json, Records

_SLACK = 0.3  # seconds: the clocks' error, and the time between two sights
_LIST_LAG = 15  # seconds by which `vm list` may be behind


def _sight_at(records: Records, host: str, at: float) -> Json:
    return [sight for sight in records.hosts[host]["sights"] if sight["began"] <= at][-1]


def _runs(records: Records, name: str) -> Iterator[tuple[float, float, str]]:
    """When and where that guest's processors ran."""
    lines = records.lines[name]
    for line in (line for line in lines if line["event"] != "pause"):
        host, began = line["host"], line["at"]
        ends = [e["at"] for e in lines if (e["host"], e["pid"]) == (host, line["pid"])]
        ends = [at for at in ends if at > began]
        ends += [max(began, off) for off, back in records.outages(host) if back > began]
        yield began, min(ends, default=math.inf), host


def memory_is_intact(records: Records) -> Iterator[str]:
    for name, lines in records.lines.items():
        proofs = [line for line in records.side_lines.get(name, []) if line["event"] == "proof"]
        if [(line["host"], line["ok"]) for line in proofs[-1:]] != [(lines[-1]["host"], True)]:
            yield f"1: {name} has not found its memory intact on {lines[-1]['host']}"


def one_copy_runs(records: Records) -> Iterator[str]:
    for name in records.lines:
        runs = list(_runs(records, name))
        for (_, until, first), (since, _, second) in zip(runs, runs[1:]):
            if until > since:
                yield f"2: {name} ran on {first} and {second} at once"


def outcomes_stay(records: Records) -> Iterator[str]:
    known: dict[str, str] = {}
    for call in records.answered("drains", "report"):
        told = {move["id"]: move["outcome"] for move in call["reply"]["moves"]}
        for move, outcome in known.items() - told.items():
            yield f"2: move {move} was {outcome}, and later {told.get(move)}"
        known = told


def each_has_one_home(records: Records) -> Iterator[str]:
    """The scenarios give every domain autostart, which `virsh migrate` does not carry."""
    for name, lines in records.lines.items():
        for kind in ("all", "running", "persistent", *["autostart"] * bool(records.report)):
            hosts = [host for host, seen in records.hosts.items() if name in seen["libvirt"][kind]]
            if hosts != [lines[-1]["host"]]:
                yield f"K1: {name} last ran on {lines[-1]['host']}; libvirt's '{kind}' has {hosts}"
    for host in records.hosts:
        if _sight_at(records, host, math.inf)["move_files"]:
            yield f"K1: {host} has not settled a move"


def only_autostart_boots(records: Records) -> Iterator[str]:
    for name, lines in records.lines.items():
        for last, line in zip(lines, lines[1:]):
            returns = (back for _, back in records.outages(line["host"]))
            if line["event"] == "start" and not any(last["at"] < at < line["at"] for at in returns):
                yield f"K2: {name} was booted on {line['host']}, which had not rebooted"


def commits_are_saved(records: Records) -> Iterator[str]:
    saved = {c["words"][2]: c["reply"]["xml"] for c in records.answered("vm", "definition")}
    for move in records.report.get("moves", []):
        name, host, at = move["guest"], move["destination"], int(move["decided_unix_ms"]) / 1e3
        if move["outcome"] != "COMMITTED":
            continue
        if f"<name>{name}</name>" not in saved.get(name, ""):
            yield f"K4: the store has no definition of {name}"
        if name not in _sight_at(records, host, at + _SLACK)["defined"]:
            yield f"K4: {name} was not defined on {host} at its commit"


def safe_is_true(records: Records) -> Iterator[str]:
    if not records.report:
        return
    reports = records.answered("drains", "report")
    said = [call["at"] for call in reports if call["reply"]["drain"]["safe_to_switch_off"]]
    said += [records.ended] * (records.status == 0)
    drained = tuple(f"{rack}-" for rack in records.report["drain"]["places"])
    for host in (host for host in records.hosts if said and host.startswith(drained)):
        sight = _sight_at(records, host, min(said) + _SLACK)
        if left := sight["qemus"] + sight["defined"] + sight["move_files"]:
            yield f"4: {host} was called safe while it had {left}"


def lists_are_true(records: Records) -> Iterator[str]:
    """A list need not be right about a host that it calls silent."""
    runs = {name: list(_runs(records, name)) for name in records.lines}
    for call in records.answered("vm", "list"):
        listed = {vm["name"]: vm["host"] for vm in call["reply"]}
        for name in runs:
            for since, until, host in runs[name]:
                is_steady = since + _LIST_LAG < call["began"] and call["at"] < until
                if is_steady and listed.get(name) != host and host not in call["said"]:
                    yield f"K5: {name} ran on {host}, and was listed on {listed.get(name)}"


def losses_are_named(records: Records) -> Iterator[str]:
    drain = records.report.get("drain", {})
    named = {each["guest"] for each in drain.get("lost", [])}
    for name, lines in records.lines.items():
        source = lines[0]["host"]
        if source.rpartition("-")[0] not in drain.get("places", []):
            continue  # a resident of a destination
        for off, _ in records.outages(source):
            ran = any((end, host) == (off, source) for _, end, host in _runs(records, name))
            if ran and records.began < off < records.ended and name not in named:
                yield f"K6: {name} went down with {source}, and the drain does not name it"


RULES = (
    memory_is_intact,
    one_copy_runs,
    outcomes_stay,
    each_has_one_home,
    only_autostart_boots,
    commits_are_saved,
    safe_is_true,
    lists_are_true,
    losses_are_named,
)


def find(records: Records) -> list[str]:
    return sorted({objection for rule in RULES for objection in rule(records)})

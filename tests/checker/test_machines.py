"""The judge of bench/machines passes a true record, and objects to each lie that is planted in it."""

import copy
import json
import lzma
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[2] / "bench/machines"))

import objections
import timeline
import weak_machines
from independent import spread
from records import Records

SOURCE, DESTINATION, S = "r01-h01", "r02-h01", 10**9


def true_record():
    """One domain boots at 1 s. Its drain lasts from 20 s to 33, with the handover at 31."""

    def line(event, host, at, **more):
        return {"event": event, "host": host, "pid": 1, "monotonic_ns": at * S, **more}

    def sight(at, names):
        return {"began": at, "qemus": [*names], "defined": [*names], "move_files": []}

    def call(at, words, reply):
        return dict(began=at, at=at, words=words.split(), status=0, reply=reply, said="")

    def machine(host, lines, before, after):
        boot = dict(host=host, running=True, events=[{"ns": 0}], logs={"web": lines}, side_logs={})
        listed = {kind: [*after] for kind in ("all", "running", "persistent", "autostart")}
        sights = [sight(1, before), sight(32, after)]
        return {"host": host, "boots": [boot], "calls": [], "sights": sights, "libvirt": listed}

    source = machine(SOURCE, [line("start", SOURCE, 1), line("pause", SOURCE, 30)], ["web"], [])
    destination = machine(DESTINATION, [line("resume", DESTINATION, 31, loaded=True)], [], ["web"])
    destination["boots"][0]["side_logs"]["web"] = [line("proof", DESTINATION, 40, ok=True)]
    move = dict(id="1", guest="web", destination=DESTINATION, decided_unix_ms=32_000)
    drain = {"places": ["r01"], "safe_to_switch_off": True}
    report = {"drain": drain, "moves": [move | {"outcome": "COMMITTED"}]}
    source["drains"] = [report]
    source["events"] = [
        {"event": "command", "ns": 20 * S},
        {"event": "returned", "ns": 33 * S, "status": 0},
    ]
    source["calls"] = [
        call(21, "vm list", [{"name": "web", "host": SOURCE}]),
        call(34, "drains report", copy.deepcopy(report)),
        call(35, "drains report", copy.deepcopy(report)),
        call(36, "vm definition web", {"xml": "<name>web</name>"}),
    ]
    return source, destination


def judge(folder, machines):
    for machine in machines:
        (folder / machine["host"]).mkdir()
        for name in ("host.pack", "host.seen"):
            packed = lzma.compress(json.dumps(machine).encode(), preset=0)
            (folder / machine["host"] / name).write_bytes(packed)
    return objections.find(Records([folder]))


def log(machine, kind="logs"):
    return machine["boots"][0][kind]["web"]


def lose_power(source, _):
    log(source).pop()
    source["boots"][0].update(running=False, last_seen_ns=25 * S)


LIES = {
    "not found its memory intact": lambda s, d: log(d, "side_logs")[0].update(ok=False),
    "at once": lambda s, d: log(s).pop(),
    "was COMMITTED, and later None": lambda s, d: s["calls"][2]["reply"]["moves"].clear(),
    "'persistent' has": lambda s, d: s["libvirt"]["persistent"].append("web"),
    "'autostart' has": lambda s, d: d["libvirt"]["autostart"].clear(),
    "has not settled": lambda s, d: d["sights"][1]["move_files"].append("a"),
    "had not rebooted": lambda s, d: log(d)[0].update(event="start"),
    "has no definition": lambda s, d: s["calls"][3].update(status=2),
    "at its commit": lambda s, d: d["sights"][1].update(began=33),
    "was called safe": lambda s, d: s["sights"][1].update(began=34),
    "was listed on None": lambda s, d: s["calls"][0]["reply"].clear(),
    "does not name it": lose_power,
}


def test_a_true_record_passes(tmp_path):
    assert judge(tmp_path, true_record()) == []


@pytest.mark.parametrize("words", LIES)
def test_a_lie_is_caught(tmp_path, words):
    LIES[words](*(machines := true_record()))
    (objection,) = judge(tmp_path, machines)
    assert words in objection


def test_the_timeline_shows_the_uplink_the_open_moves_and_the_backlog(tmp_path):
    source, destination = true_record()
    source["boots"][0]["samples"] = [[22e6, 4e6], [22e6, 4e6], [0, 2e6], [0, 0]]
    destination["boots"][0]["samples"] = [[22e6, 4e6], [22e6, 4e6], [0, 9e6], [0, 2e6]]
    source["drains"][0]["moves"][0] |= {"source": SOURCE, "opened_unix_ms": 21_500}
    judge(tmp_path, [source, destination])
    rows = [row.split() for row in timeline.rows(Records([tmp_path]), [SOURCE], 8e6)]
    assert rows[1] == ["1", "0%", "0", "1"]
    assert rows[4] == ["4", "50%", "1", "1"]
    assert rows[11:] == [["11", "0%", "1", "0"], ["12", "0%", "0", "0"], ["13", "0%", "0", "0"]]


def test_the_gate_names_thin_links_and_stolen_cores():
    def machine(host, stolen=0, **rates):
        return {"host": host, "cores_at_full_link": {"(stolen)": stolen}, **rates}

    limits = [machine(f"s{n}", sent=rate * 1e6) for n, rate in enumerate([600, 500, 400, 86])]
    limits += [machine(f"d{n}", received=rate * 1e6) for n, rate in enumerate([300, 200, 90])]
    limits += [machine("control-1", stolen=2), machine("control-2", stolen=2.5)]
    named = lambda needed: [line.split()[0] for line in weak_machines.find(limits, needed)]
    assert named(50e6) == ["s3", "d2", "control-2"]
    assert named(450e6) == ["s2", "s3", "d2", "control-2"]


def test_the_checker_reads_a_cancelled_drain_and_names_a_missing_report(tmp_path):
    def load(*drains):
        times = dict(command=20, returned=110, listed=115)
        events = [dict(event=e, ns=at * S, cap=1e9, status=None) for e, at in times.items()]
        pack = dict(events=events, drains=drains, boots=[], domains={}, one_in=1)
        (tmp_path / "pack").write_bytes(lzma.compress(json.dumps(pack).encode()))
        return spread.load([tmp_path / "pack"])

    drain = {"id": "d-1", "places": ["r01"], "safe_to_switch_off": False}
    calls = [(call.verb, call.end, call.ok) for call in load({"drain": drain, "moves": []}).calls]
    assert calls[1:] == [("drains cancel", 115, True), ("drains report", 115, True)]
    with pytest.raises(SystemExit, match="0 of these packs have a drain's report"):
        load()

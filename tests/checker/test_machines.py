"""The judge of bench/machines passes a true record, and objects to each lie that is planted in it."""

import copy
import json
import lzma
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[2] / "bench/machines"))

import objections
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

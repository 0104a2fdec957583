"""No mistyped command line succeeds, and neither that nor a dry run changes anything."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from domains import Fleet, xml
from harness import BIN, etcdctl, needs_root

pytestmark = [needs_root, pytest.mark.long]

# Each would be accepted as it stands. A word that ends in * is free text, and has no wrong spelling.
LINES = """
drain r01 --to r02 --cap 100Mbps --max-pause 60s --deadline 1h --dry-run
drain r01-h01 --reason why* --detach
stage r01 --to r02 --cap 100Mbps --dry-run
roll r01 r02 --run true* --at-once 1 --until 1h --host-timeout 1m --no-reboot r01 --dry-run
vm move web --to r02-h01 --dry-run
uncordon r03 --return --dry-run
uncordon r03 --force
cordon r01 r02-h01
vm label web --group db*
rack set-cap r01 100Mbps
group set db* --max-moving 2 --max-pause 1s --separate-hosts
doctor r01
events --limit 5
drains list
rolls list
host list
status
"""
DRY_RUNS = """
drain r01 --move-definitions
drain r01-h01 --deadline 1h
roll r01 r02 --run false --return --reboots
vm move web --to r02
uncordon r03 --return
"""


def typos_of(line):
    words = [word.rstrip("*") for word in line.split()]
    for i, word in enumerate(line.split()):
        wrong = ["", "-h01"] if word != "why*" else [""]  # what an unset variable leaves
        if not word.endswith("*"):
            wrong += [word + "q", "q" + word]
        if word.startswith("--"):
            wrong += [word[1:], word[2:], word[:-1], "\N{EN DASH}" + word[2:]]
        yield from ([*words[:i], each, *words[i + 1 :]] for each in wrong)
    yield from ([*words, extra] for extra in ("stray", "--stray", "-"))


def test_typos_fail_and_like_dry_runs_change_nothing(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1))
    fleet.start("r01-h01", "web")
    fleet.start("r03-h01", "db")
    fleet.connection("r01-h01").defineXML(xml("idle"))
    fleet.wait_until_listed({"web": "r01-h01", "db": "r03-h01"})
    fleet.drain("r03", "--to", "r02")

    def state():
        found = {name: fleet.copies(name) for name in ("web", "db", "idle")}
        for table in ("drains", "groups", "places", "rolls"):
            reply = etcdctl(lab, "get", "--prefix", f"/gangway/{table}/", "--write-out", "json")
            found[table] = json.loads(reply).get("kvs")
        return found | {"labels": lab.vms()["web"]["group"]}

    before = state()
    assert before["drains"] and before["places"]
    client = BIN / "gangway", "--config", lab.layout.client_config
    run = lambda words: subprocess.run([*client, *words], capture_output=True).returncode
    typos = [words for line in LINES.strip().splitlines() for words in typos_of(line)]
    typos.remove(["vm", "label", "web", "--group", ""])  # the way to remove that label
    with ThreadPoolExecutor(3) as pool:
        assert [words for words, status in zip(typos, pool.map(run, typos)) if status != 2] == []
    for line in DRY_RUNS.strip().splitlines():
        lab.gangway(*line.split(), "--max-pause", "60s", "--dry-run")
    lab.gangway("stage", "r01", "--dry-run")
    assert state() == before

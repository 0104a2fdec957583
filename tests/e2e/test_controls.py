"""What an operator can see and steer in a drain: throttles, the order, destinations and cordons."""

import re
import subprocess
import time
from pathlib import Path

import pytest
from browser import open_page
from domains import Fleet
from harness import BIN, execute, needs_root, scenario, vms, wait_for
from https import Api
from test_commands import ask
from virt import cluster, linux

ROOT = Path(__file__).parents[2]
WRITES = {"zero": 0, "pools": {}, "compress": 1.0, "hot": 1.0, "writes": {"fresh": 1.0}}
STILL = {"zero": 0, "pools": {}, "compress": 1.0, "dirty": "0kB/s"}
OF_THE_LAB = re.compile(r"(?i)(?<!/)image|restor|emulated|vm create|undefined  ")


def refused(lab, *arguments):
    return lab.gangway(*arguments, status=2).stderr


def arrivals(lab):
    moves = ask(lab, "drains", "report")["moves"]
    moves.sort(key=lambda move: move["handed_over_unix_ms"])
    return [move["guest"] for move in moves if move["outcome"] == "COMMITTED"]


@pytest.mark.long
def test_a_fast_writer_is_refused_under_a_limit_and_its_throttle_is_shown_without_one(lab):
    writer = vms("db", 1, memory="16MiB", dirty="30MB/s", tenant="acme", **WRITES)
    lab.up(scenario(writer, hosts=(1, 2), cap="20Mbps"))
    api = Api(lab)
    for value in ("30", "0.3", "101%", "-1%", "nan%", "30%%"):
        assert "from 0% to 100%" in refused(lab, "drain", "r01", f"--max-slowdown={value}")
    assert api.status("POST /v1/drains", {"places": ["r01"], "max_slowdown": 30}) == 400
    assert ask(lab, "drains", "list") == [] and not ask(lab, "rack", "list")[0]["cordoned"]

    limited = {"places": ["r01"], "max_slowdown": 0.3}
    wait_for(lambda: api.json("POST /v1/plans", limited)["moves"][0]["refused"])
    command = [BIN / "gangway", "--config", lab.layout.client_config, "drain", "r01", "--dry-run"]
    plan = lambda: subprocess.run(
        [*command, "--max-slowdown", "30 %"], capture_output=True, text=True
    )
    (run,) = wait_for(lambda: [run for run in [plan()] if run.returncode == 3])
    assert "refused: it writes" in run.stdout and "--max-slowdown of 30%" in run.stdout

    began = time.time()
    drain = lab.start_drain("r01", max_pause="1s")
    wait_for(lambda: ask(lab, "drains", "list"))
    route = f"GET /v1/drains/{ask(lab, 'drains', 'list')[0]['id']}"
    wait_for(lambda: api.json(route)["moves"]["throttled"])
    lab.gangway("drains", "set-cap", "2Mbps")  # at which this round takes a minute
    throttled = lambda: [move for move in api.json(route)["moving"] if move["throttle"] > 0.5]
    (move,) = wait_for(throttled)
    assert (move["guest"], move["tenant"]) == ("db-0001", "acme")
    assert move["write_bytes_per_second"] > 0
    sample = r'gangway_move_throttle_ratio{drain=".*",guest="db-0001",tenant="acme"} 0\.[5-9]'
    wait_for(lambda: re.search(sample, Api(lab).send("GET /metrics").body.decode()))
    with open_page(lab) as page:
        shown = lambda: page.find_element("id", "moving").get_attribute("textContent")
        wait_for(lambda: "db-0001acme" in shown() and "slowed by" in shown())
        assert page.get_log("browser") == []
    assert (
        "without --max-slowdown"
        in lab.gangway("drain", "r01", "--max-slowdown", "9%", status=1).stderr
    )
    lab.gangway("drains", "set-max-pause", "60s")
    lab.gangway("drains", "set-cap", "400Mbps")
    assert drain.wait(300) == 0

    slowed = ask(lab, "drains", "report")["slowed"][0]
    assert 1000 * began < slowed["from_unix_ms"] < slowed["until_unix_ms"] < 1000 * time.time()
    assert slowed["seconds"] > 0
    report = lab.gangway("drains", "report").stdout
    assert re.search(r"\ndb-0001 +acme +\d{4}-", report) and "zero pages" in report
    assert "zero pages" not in lab.gangway("drains", "watch").stdout


@pytest.mark.long
def test_a_writer_that_cannot_move_is_slowed_by_no_more_than_its_limit(lab):
    """It is too small for the plan to be sure, so its source finds out."""
    writer = vms("db", 1, memory="4MiB", dirty="100MB/s", **WRITES)
    document = scenario(writer, hosts=(1, 2), cap="8Mbps")
    document["limits"]["max_pause"] = "3s"
    report = lab.run(document, "--", "--max-slowdown", "30%", status=3)
    assert "--max-slowdown" in report["drain"]["drain"]["refusals"][0]["reason"]
    assert 0.2 < report["worst_slowdown"] <= 0.3


@needs_root
@pytest.mark.slow
@pytest.mark.parametrize("cap, status", [("100Mbps", 0), ("16Mbps", 3)])
def test_a_domain_is_slowed_by_no_more_than_its_limit(lab, cap, status):
    """At the higher cap a brief, hard throttle moves it."""
    writes = {"compress": 1.0, "dirty": "40MB/s", "hot": 1.0, "writes": {"fresh": 1.0}}
    document = cluster(linux("scripted", uses="8MiB") | writes, cap=cap)
    document["limits"]["max_pause"] = "500ms" if status == 0 else "5s"
    report = lab.run(document, "--", "--max-slowdown", "30%", status=status)
    assert 0 < report["worst_slowdown"] <= 0.3


@pytest.mark.long
def test_guests_arrive_in_the_order_that_the_operator_gives(lab):
    """The larger guests would arrive last if they only started first."""
    families = (
        vms("batch", 4, memory="1MiB", **STILL),
        vms("db", 1, memory="4MiB", **STILL),
        vms("web", 1, memory="3MiB", **STILL),
    )
    lab.up(scenario(*families))
    definitions = lab.layout.definitions.read_text().replace(
        'name = "db-0001"', 'name = "db-0001"\ngroup = "db"'
    )
    (lab.folder / "grouped.toml").write_text(definitions)
    lab.gangway("vm", "delete", "db-0001")
    lab.gangway("vm", "create", lab.folder / "grouped.toml")
    for value in ("high", "1.5", "99999999999"):
        assert "not a priority" in refused(lab, "group", "set", "db", "--priority", value)
    assert "from 0% to 100%" in refused(
        lab, "group", "set", "db", "--priority", "3", "--max-slowdown", "x"
    )
    assert ask(lab, "group", "list") == []
    assert (
        ask(lab, "group", "set", "db", "--priority", "-2", "--max-slowdown", "0%").items()
        >= {"priority": -2, "max_slowdown": 0}.items()
    )
    assert "max_slowdown" not in ask(lab, "group", "set", "db", "--max-slowdown", "none")
    assert Api(lab).json("PATCH /v1/groups/db", {"priority": 10})["priority"] == 10
    assert ask(lab, "drain", "r01", "--dry-run")["moves"][0]["guest"] == "db-0001"
    assert "no open drain" in refused(lab, "drains", "move-first", "web-0001")

    lab.drain("r01", "--cap", "8Mbps")
    assert arrivals(lab)[0] == "db-0001"

    lab.gangway("uncordon", "r01")
    lab.gangway("group", "set", "db", "--priority", "0")
    lab.gangway("drain", "r02", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
    lab.gangway("drains", "pause")
    assert "no guest nobody" in refused(lab, "drains", "move-first", "web-0001,nobody")
    assert ask(lab, "drains", "list")[-1]["first"] == []
    lab.gangway("drains", "move-first", "web-0001")
    (drain,) = Api(lab).json("POST /v1/drains/move-first", {"names": ["db-0001"]})["drains"]
    assert drain["first"] == ["db-0001", "web-0001"]
    lab.gangway("drains", "set-cap", "8Mbps")
    wait_for(lambda: ask(lab, "drains", "list")[-1]["moves"]["moving"] == 0)
    moved = ask(lab, "drains", "list")[-1]["moves"]["committed"]
    lab.gangway("drains", "resume")
    lab.gangway("drains", "watch")
    assert arrivals(lab)[moved:][:2] == drain["first"]


@needs_root
def test_a_host_is_emptied_onto_its_spare_and_a_fleet_of_domains_reads_nothing_of_the_lab(lab):
    fleet = Fleet(lab, hosts=(2, 3))
    for name in ("one", "two"):
        fleet.start("r01-h01", name)
    fleet.wait_until_listed({"one": "r01-h01", "two": "r01-h01"})
    assert "no rack or host r02-h09" in refused(lab, "drain", "r01-h01", "--to", "r02-h09")
    assert "both drained and" in refused(lab, "drain", "r01", "--to", "r02,r01-h02")
    assert "at most 500 bytes" in refused(lab, "cordon", "r02", "--reason", "x" * 501)
    assert not any(host["cordoned"] for host in ask(lab, "host", "list"))

    lab.gangway("cordon", "r02-h01", "--reason", "<b>new DIMM</b>")
    Api(lab).json("POST /v1/cordons", {"places": ["r02-h01"], "cordoned": True})
    end = lab.gangway("drain", "r01", "--to", "r02-h03", "--reason", "CHG-7", "--max-pause", "60s")
    assert fleet.running() == {"one": "r02-h03", "two": "r02-h03"}
    assert re.search(r"(?m)^r01 .* lab: CHG-7$", lab.gangway("rack", "list").stdout)
    hosts = lab.gangway("host", "list").stdout
    assert re.search(r"(?m)^r01-h02 .* lab \(with r01\): CHG-7$", hosts)
    assert re.search(r"(?m)^r02-h01 .* lab: <b>new DIMM</b>$", hosts)

    texts = [end.stdout, (ROOT / "packaging/alerts.yml").read_text()]
    texts += [
        lab.gangway(*words.split()).stdout
        for words in ("status", "events", "vm list", "drains report")
    ]
    with open_page(lab) as page:
        text = lambda: page.find_element("tag name", "body").text
        wait_for(lambda: "<b>new DIMM</b>" in text() and "Guests moved" in text())
        texts.append(text())
    assert [found for text in texts for found in OF_THE_LAB.findall(text)] == []


def test_the_help_says_nothing_of_the_lab():
    def helps(*words):
        text = execute("gangway", *words, "--help").stdout
        yield text
        for name in re.findall(
            r"(?m)^  ([a-z][\w-]*) ", text.partition("Subcommands:")[2].partition("\n\n")[0]
        ):
            yield from helps(*words, name)

    texts = list(helps())
    assert any("move-first" in text for text in texts)
    assert [found for text in texts for found in OF_THE_LAB.findall(text)] == []

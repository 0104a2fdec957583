"""A drain names each domain that goes down while it runs, and exits with 3."""

import json

from domains import Fleet
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, start

pytestmark = needs_root


def assert_down(lab, drain, hosts):
    assert drain.wait(300) == 3
    report = json.loads(lab.gangway("drains", "report", "--json", status=3).stdout)["drain"]
    assert {each["guest"]: each["source"] for each in report["lost"]} == hosts
    assert report["moves"]["lost"] == len(hosts)
    text = lab.gangway("drains", "watch", status=3).stdout
    assert all(f"DOWN {name}: it went down" in text for name in hosts)


def test_a_domain_that_had_not_begun_to_move_goes_down_with_its_host(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    start(lab, fleet, "web")
    with drain_held(lab, "web", "paused") as (drain, _, _):
        lab.gangway("drains", "pause")
        wait_for(lambda: not lab.vms()["web"]["destination"])  # or the handover may come first
    fleet.start("r01-h02", "db")
    fleet.wait_until_listed({"web": SOURCE, "db": "r01-h02"})
    fleet.cut_power("r01-h02")
    lab.command("undo", "power-loss")  # so that the rack ends as safe to switch off
    fleet.wait_until_live()
    lab.gangway("drains", "resume")
    assert_down(lab, drain, {"db": "r01-h02"})
    assert "DOWN" not in fleet.drain("r01")


def test_a_transient_domain_is_lost_in_its_move(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web").undefine()
    with drain_held(lab, "web", "committed") as (drain, _, destination):
        fleet.cut_power(destination)
    assert_down(lab, drain, {"web": destination})

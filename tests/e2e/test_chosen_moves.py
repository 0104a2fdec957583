"""`gangway vm move` and `gangway uncordon --return`, with libvirt's domains."""

import json

from domains import Fleet, xml
from harness import needs_root
from test_commands import ask
from virt import Copy

pytestmark = needs_root

A1, A2, B1, B2 = "r01-h01", "r01-h02", "r02-h01", "r02-h02"


def run(lab, *words, status=0):
    done = lab.gangway(*words, "--max-pause", "60s", status=status)
    return done.stdout + done.stderr


def cordoned(lab):
    return [host["name"] for host in ask(lab, "host", "list") if host["cordoned"]]


def test_guests_move_to_a_host_or_a_rack(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    homes = {"web": A1, "db-1": A1, "db-2": A2}
    for name, host in homes.items():
        fleet.start(host, name, autostart=True)
    fleet.wait_until_listed(homes)
    lab.gangway("vm", "label", "db-1", "db-2", "--group", "db")
    lab.gangway("group", "set", "db", "--separate-hosts")

    assert "no guest nope" in run(lab, "vm", "move", "web", "nope", "--to", B2, status=2)
    assert "no rack or host r9" in run(lab, "vm", "move", "web", "--to", "r9", status=2)
    lab.gangway("cordon", B1)
    assert f"{B1} is cordoned" in run(lab, "vm", "move", "web", "--to", B1, status=1)
    lab.gangway("uncordon", B1)
    plan = json.loads(run(lab, "vm", "move", "web", "--to", B2, "--dry-run", "--json"))
    assert [(move["guest"], move["destination"]) for move in plan["moves"]] == [("web", B2)]
    assert not ask(lab, "drains", "list")

    text = run(lab, "vm", "move", "web", "--to", B2)
    assert "Moved 1 of 1" in text and "switch off" not in text
    assert fleet.copies("web") == {B2: Copy("running", True, True)}
    assert "Moved 0 of 0" in run(lab, "vm", "move", "web", "--to", "r02")
    run(lab, "vm", "move", "web", "--to", B1)
    first, second, _ = (each["id"] for each in ask(lab, "drains", "list"))
    for verb in ("watch", "report"):
        text = lab.gangway("drains", verb, first, status=3).stdout
        assert f"web was moved to {B2}, but it runs on {B1}" in text and "NOT every guest" in text
        lab.gangway("drains", verb, second)

    assert "a guest of its group, db" in run(lab, "vm", "move", "db-1", "--to", A2, status=3)
    run(lab, "vm", "move", "db-1", "db-2", "--to", "r02")
    running = fleet.running()
    assert running.pop("web") == B1 and sorted(running.values()) == [B1, B2]
    assert not cordoned(lab)


def test_guests_return_to_their_hosts_and_those_that_cannot_are_named(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    homes = {"web": A1, "gone": A1, "db": A2}
    for name, host in homes.items():
        fleet.start(host, name, autostart=True)
    fleet.wait_until_listed(homes)
    assert "no drain of r01" in run(lab, "uncordon", "r01", "--return", status=2)
    fleet.drain("r01")
    fleet.drain("r01")  # the last drain has moved nothing
    fleet.domain(fleet.running()["gone"], "gone").destroy()
    giant = fleet.connection(A2).createXML(xml("giant").replace(">32<", ">1000<"))
    away = {name: next(iter(fleet.copies(name))) for name in ("web", "db")}
    fleet.wait_until_listed(away | {"giant": A2})

    assert "requires --return" in lab.gangway("uncordon", "r01", "--dry-run", status=2).stderr
    run(lab, "uncordon", "r01", "--return", "--cap", "1bps", status=2)
    plan = json.loads(run(lab, "uncordon", "r01", "--return", "--dry-run", "--json", status=3))
    assert {move["guest"]: move["destination"] for move in plan["moves"]} == {"web": A1, "db": ""}
    assert [each["guest"] for each in plan["gone"]] == ["gone"]
    assert cordoned(lab) == [A1, A2]

    text = run(lab, "uncordon", "r01", "--return", status=3)
    assert f"db stays on {away['db']}" in text and "gone was not moved" in text
    assert not cordoned(lab)
    giant.destroy()
    fleet.wait_until_listed({"web": A1, "db": away["db"]})
    run(lab, "uncordon", "r01", "--return")
    for name in away:
        assert fleet.copies(name) == {homes[name]: Copy("running", True, True)}
    for verb in ("watch", "report"):
        assert "NOT safe to switch off: r01" in lab.gangway("drains", verb, status=3).stdout
        lab.gangway("drains", verb, ask(lab, "drains", "list")[-1]["id"])


def test_a_guest_on_a_silent_host_is_not_taken_for_gone(lab):
    fleet = Fleet(lab)
    fleet.start(A1, "web")
    fleet.wait_until_listed({"web": A1})
    fleet.drain("r01")
    away = fleet.running()["web"]
    lab.command("strike", "kill", away)
    lab.command("strike", "kill", "coordinator")
    for more in (["--dry-run"], []):
        assert f"web went to {away}" in run(lab, "uncordon", "r01", "--return", *more, status=1)
    fleet.cut_power(away, confirm=False)
    lab.gangway("host", "confirm-off", away)
    assert "web was not moved" in run(lab, "uncordon", "r01", "--return")

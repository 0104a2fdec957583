"""What ends a wait for a restart, and what must not."""

import json
import tomllib

import pytest
from domains import Fleet, xml
from gangway_lab import tables
from harness import needs_root, wait_for
from test_domain_restarts import AUTOSTARTED
from test_restart_gate import A2, B2, A, B, hosts_running, kinds_of_event, note_on, without_probe

pytestmark = [needs_root, pytest.mark.long]


def confirm_off(lab, host):
    hosts = lambda: json.loads(lab.gangway("host", "list", "--json").stdout)
    wait_for(lambda: not any(each["live"] for each in hosts() if each["name"] == host))
    lab.gangway("host", "confirm-off", host)


def test_a_dead_host_is_not_forgotten_with_a_domain_that_waits_for_its_restart(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    for name in ("web", "unwanted"):
        fleet.start(A, name)
    fleet.wait_until_listed({"web": A, "unwanted": A})
    lab.gangway("cordon", "r02")
    fleet.cut_power(A)
    wait_for(lambda: all("it waits for" in note_on(lab, name) for name in ("web", "unwanted")))

    assert "gangway vm delete unwanted" in lab.gangway("host", "forget", A, status=1).stderr
    lab.gangway("vm", "delete", "unwanted")
    assert "gangway vm delete web" in lab.gangway("host", "forget", A, status=1).stderr
    lab.gangway("uncordon", "r02")
    wait_for(lambda: "web" in fleet.running())
    lab.gangway("host", "forget", A)
    assert hosts_running(fleet, "web") == [fleet.running()["web"]]


def test_a_host_without_libvirt_uri_is_asked_too(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    file = lab.layout.host(B).config
    config = tomllib.loads(file.read_text())
    del config["guests"]["libvirt_uri"]
    file.write_text(tables.dumps(config))
    lab.command("strike", "kill", B)
    lab.command("undo", "kill")
    definition = fleet.start(A, "web").XMLDesc()
    fleet.start(A, "db")
    fleet.wait_until_listed({"web": A, "db": A})
    other = fleet.connection(B).createXML(definition)
    fleet.cut_power(A)

    wait_for(lambda: fleet.running().get("db") in (A2, B2))
    wait_for(lambda: B in note_on(lab, "web") or fleet.running().get("web") in (A2, B2))
    assert hosts_running(fleet, "web") == [B]
    wait_for(lambda: "libvirt_uri" in note_on(lab, "web"))
    other.destroy()
    wait_for(lambda: fleet.running().get("web") in (A2, B2))


def test_a_second_copy_ends_with_its_hosts_power(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    fleet.connection(B).createXML(domain.XMLDesc())
    wait_for(lambda: kinds_of_event(lab, "web") == ["doubled"])
    fleet.cut_power(B)
    wait_for(lambda: not note_on(lab, "web"))
    domain.destroy()  # it must not be taken for lost with the other host
    fleet.wait_until_listed({})
    assert kinds_of_event(lab, "web") == ["doubled"]


def test_an_administrators_word_counts_for_one_restart(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "kill", B2)
    fleet.cut_power(A)
    confirm_off(lab, A)
    wait_for(lambda: f"libvirt on {B2} to say" in note_on(lab, "web"))
    lab.gangway("vm", "reboot", "web")
    host = fleet.running()["web"]

    fleet.cut_power(host)
    confirm_off(lab, host)
    waits = lambda: f"libvirt on {B2} to say" in note_on(lab, "web")
    wait_for(lambda: waits() or lab.vms()["web"]["host"] != host)
    assert lab.vms()["web"]["host"] == host


def test_a_site_returns_from_two_blackouts_with_a_racks_leader_dead(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    fleet.start(A, "moved", autostart=True)
    fleet.wait_until_listed({"moved": A})
    fleet.drain("r01")
    lab.gangway("uncordon", "r01")
    dead = json.loads(lab.gangway("rack", "list", "--json").stdout)[0]["leader"]
    [alive] = {A, A2} - {dead}
    survivors = fleet.running() | {"plain": alive, "transient": B, "auto": alive}
    fleet.start(alive, "plain")
    fleet.connection(B).createXML(xml("transient"))
    fleet.start(alive, "auto", autostart=True)
    fleet.start(dead, "lost", autostart=True)
    fleet.wait_until_listed(survivors | {"lost": dead})

    returning = ["control-1", "control-2", "control-3", alive, B, B2]
    for off in ([*returning, dead], returning):
        epochs = {name: vm["epoch"] for name, vm in lab.vms().items() if name in survivors}
        for host in off:
            fleet.cut_power(host)
        for host in returning:
            lab.command("undo", "power-loss", host)
        wait_for(lambda: all(lab.vms()[name]["epoch"] > epochs[name] for name in survivors))
        wait_for(lambda: survivors.items() <= fleet.running().items())

    confirm_off(lab, dead)
    wait_for(lambda: fleet.running().get("lost") in (alive, B, B2))
    lab.command("undo", "power-loss")
    wait_for(lambda: dead not in fleet.copies("lost"))
    for name, host in fleet.running().items():
        assert hosts_running(fleet, name) == [host]
    assert fleet.copies("moved") == {survivors["moved"]: AUTOSTARTED}

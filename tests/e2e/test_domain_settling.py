"""`gangway vm settle` and `gangway vm definition` act on the domain that is meant, and only once."""

import json

import pytest
from domains import TPM, Fleet
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, start
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]


def refusal(lab, status, *arguments):
    return lab.gangway("vm", *arguments, status=status).stderr


def definition(lab, name):
    return lab.gangway("vm", "definition", name).stdout


def listed(lab):
    return {vm["uuid"]: vm for vm in json.loads(lab.gangway("vm", "list", "--json").stdout)}


def strand(lab, fleet, name):
    """The source loses power in the pause. Returns the other end."""
    with drain_held(lab, name, "paused") as (drain, _, destination):
        fleet.cut_power(SOURCE)
    drain.wait()
    wait_for(lambda: not fleet.connection(destination).listAllDomains())
    return destination


def test_a_move_that_has_ended_well_brings_no_deleted_domain_back(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    fleet.drain("r01")
    wait_for(lambda: not move_files(lab))
    host = fleet.running()["web"]
    domain = fleet.connection(host).lookupByName("web")
    domain.destroy()
    domain.undefine()
    assert "no move of web is unsettled" in refusal(lab, 2, "settle", "web", "--on", host)
    assert not fleet.connection(host).listAllDomains()


def test_a_namesake_takes_nothing_from_a_stranded_domain(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    lab.gangway("cordon", "r03")
    stranded = start(lab, fleet, "web").UUIDString()
    end = strand(lab, fleet, "web")

    namesake = fleet.start("r03-h01", "web").UUIDString()
    wait_for(lambda: set(listed(lab)) == {stranded, namesake})
    name = listed(lab)[stranded]["name"]
    assert name in refusal(lab, 2, "definition", "web")
    fleet.drain("r03")
    assert namesake in definition(lab, "web") and stranded in definition(lab, name)

    moved = fleet.connection(fleet.running()["web"]).lookupByName("web")
    moved.destroy()
    moved.undefine()
    for _ in range(2):
        lab.gangway("vm", "settle", name, "--on", end)
    fleet.connection(end).lookupByUUIDString(stranded).undefine()
    assert "is unsettled" in refusal(lab, 2, "settle", name, "--on", end)
    wait_for(lambda: not listed(lab))
    assert "several domains" in refusal(lab, 1, "definition", "web")


def test_a_stranded_domain_is_not_given_an_empty_tpm(lab):
    fleet = Fleet(lab, tpms=True)
    start(lab, fleet, "web", devices=TPM)
    end = strand(lab, fleet, "web")
    assert "has a TPM" in refusal(lab, 1, "settle", "web", "--on", end)
    assert not fleet.connection(end).listAllDomains()

    domain = fleet.connection(end).defineXML(definition(lab, "web"))
    lab.gangway("vm", "settle", "web", "--on", end)
    domain.create()


def test_a_domain_that_is_defined_on_a_third_host_must_still_be_settled(lab):
    fleet = Fleet(lab)
    uuid = start(lab, fleet, "web", autostart=True).UUIDString()
    (third,) = {"r02-h01", "r02-h02"} - {strand(lab, fleet, "web")}
    fleet.connection(third).defineXML(definition(lab, "web")).create()
    wait_for(lambda: fleet.running().get("web") == third)
    assert f"vm settle web --on {third}" in listed(lab)[uuid]["last_error"]
    lab.gangway("vm", "settle", "web", "--on", third)
    assert not listed(lab)[uuid]["last_error"]


def test_a_transient_domain_that_is_returned_can_be_defined_once(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web").undefine()
    with drain_held(lab, "web", "committed") as (drain, _, destination):
        fleet.cut_power(destination)
    drain.wait()
    assert f"vm settle web --on {SOURCE}" in lab.gangway("events").stdout
    lab.gangway("vm", "settle", "web", "--on", SOURCE)
    fleet.connection(SOURCE).lookupByName("web").undefine()
    assert "is unsettled" in refusal(lab, 2, "settle", "web", "--on", SOURCE)


def test_a_host_that_has_lost_only_its_daemon_is_neither_off_nor_forgotten(lab):
    start(lab, Fleet(lab), "web")
    lab.command("strike", "kill", SOURCE)
    assert "its address answers" in lab.gangway("host", "confirm-off", SOURCE, status=1).stderr
    assert "may still run domains" in lab.gangway("host", "forget", SOURCE, status=1).stderr

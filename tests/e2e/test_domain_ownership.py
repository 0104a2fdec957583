"""Gangway owns a domain only while it moves. At any other time libvirt alone does."""

import json
import re

import libvirt
import pytest
from domains import TPM, Fleet, xml
from harness import etcdctl, needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, handed_over, start
from test_domain_definitions import INACTIVE, UEFI, variables_of
from test_domain_memory import give_breakpoints
from virt import FENCED, Copy, files_of, move_files, starts_on

pytestmark = needs_root

AUTOSTARTED, SHUT_OFF = Copy("running", True, True), Copy("shut off", True, False)


def records(lab):
    return etcdctl(lab, "get", "--prefix", "/gangway/guests/", "--keys-only").split()


def test_a_rebooted_host_starts_its_domains_with_every_daemon_down(lab):
    fleet = Fleet(lab)
    fleet.start(SOURCE, "moved", autostart=True)
    fleet.wait_until_listed({"moved": SOURCE})
    fleet.drain("r01")
    host = fleet.wait_until_at_rest("moved", AUTOSTARTED)
    fleet.start(host, "native", autostart=True)
    fleet.start(host, "manual")
    fleet.wait_until_listed(dict.fromkeys(["moved", "native", "manual"], host))

    lab.command("strike", "power-loss", "everything")
    lab.command("strike", "kill", "everything")
    lab.command("undo", "power-loss")
    wait_for(lambda: fleet.copies("moved") == fleet.copies("native") == {host: AUTOSTARTED})
    fleet.domain(host, "manual").create()

    # Nor do the daemons start one that libvirt does not.
    fleet.cut_power(host)
    lab.command("undo")
    wait_for(lambda: fleet.running() == {"moved": host, "native": host})
    assert fleet.copies("manual") == {host: SHUT_OFF}


def test_a_domain_has_a_record_and_move_files_only_while_it_moves(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    assert not records(lab) and not move_files(lab)
    with drain_held(lab, "web", "paused") as (drain, _, destination):
        assert records(lab) == [b"/gangway/guests/web"]
        assert move_files(lab) == {SOURCE, destination}
    assert drain.wait(300) == 0
    assert not records(lab) and SOURCE not in move_files(lab)
    assert fleet.running() == {"web": destination}
    wait_for(lambda: not move_files(lab))


@pytest.mark.long
def test_a_domain_with_uefi_and_a_tpm_is_defined_before_its_pause_and_synced_by_its_commit(lab):
    fleet = Fleet(lab, tpms=True, system_disk=True)
    give_breakpoints(lab, "win")
    definition = xml("win", devices=TPM).replace("</os>", UEFI).replace(">32<", ">128<")
    domain = fleet.connection(SOURCE).defineXML(definition)
    domain.setAutostart(True)
    domain.create()
    fleet.wait_until_listed({"win": SOURCE})
    stored, certificate = domain.XMLDesc(INACTIVE), fleet.tpm_certificate(SOURCE, "win")
    written = "BootOrder".encode("utf-16-le")  # by the firmware. The template lacks it
    wait_for(lambda: written in variables_of(lab, SOURCE, "win").read_bytes())

    with drain_held(lab, "win", "stopping") as (drain, _, host):
        on_disk = [file for file in files_of(lab, host, "win") if "etc" in file.parts]
        assert sorted(file.parent.name for file in on_disk) == ["autostart", "qemu"]
    assert drain.wait(300) == 0

    lab.command("strike", "power-loss", "everything")
    assert written in variables_of(lab, host, "win").read_bytes()
    lab.command("undo")
    assert fleet.wait_until_at_rest("win", AUTOSTARTED) == host
    assert fleet.domain(host, "win").XMLDesc(INACTIVE) == stored
    assert fleet.tpm_certificate(host, "win") == certificate


@pytest.mark.long
def test_the_definition_of_the_last_move_is_printed_with_its_date_and_nothing_boots_it(lab):
    fleet = Fleet(lab)
    uuid = fleet.start(SOURCE, "web", "<title>a &amp; b</title>", autostart=True).UUIDString()
    fleet.wait_until_listed({"web": SOURCE})
    assert "virsh dumpxml" in lab.gangway("vm", "definition", "web", status=2).stderr
    fleet.drain("r01")
    host = fleet.wait_until_at_rest("web", AUTOSTARTED)
    fleet.cut_power(host)
    lab.gangway("host", "confirm-off", host)

    printed = lab.gangway("vm", "definition", "web")
    assert re.search(r"\d{4}-\d\d-\d\d", printed.stderr)
    assert list(fleet.copies("web")) == [host]
    domain = fleet.connection(SOURCE).defineXML(printed.stdout)
    domain.create()
    assert domain.UUIDString() == uuid and "<title>a &amp; b</title>" in domain.XMLDesc()


@pytest.mark.long
def test_lists_say_which_hosts_are_silent(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    fleet.start(SOURCE, "web")
    fleet.start("r02-h01", "db")
    fleet.wait_until_listed({"web": SOURCE, "db": "r02-h01"})
    assert "still heard from" in lab.gangway("host", "forget", SOURCE, status=1).stderr

    def is_told():
        listed = lab.gangway("vm", "list", "--json")
        certain = [vm["name"] for vm in json.loads(listed.stdout) if SOURCE not in vm["note"]]
        return certain == ["db"] and SOURCE in listed.stderr

    lab.command("strike", "kill", SOURCE)
    wait_for(is_told)
    lab.command("strike", "kill", "coordinator")  # the next has never had that host's list
    wait_for(is_told)
    lab.command("undo")
    wait_for(lambda: lab.vms().get("web", {}).get("note") == "")
    wait_for(lambda: not lab.gangway("vm", "list").stderr)


@pytest.mark.long
def test_a_destination_that_returns_with_an_empty_data_disk_does_not_start_what_it_lost(lab):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web", autostart=True)
    drain, _, destination = handed_over(lab, "web")
    fleet.cut_power(destination, "wipe")
    drain.wait(300)
    wait_for(lambda: move_files(lab) == {destination})
    domain.create()

    lab.command("strike", "kill", destination)
    lab.command("undo", "wipe")
    fleet.wait_for_libvirtd(destination)
    with pytest.raises(libvirt.libvirtError, match=FENCED):
        fleet.domain(destination, "web").create()
    lab.command("undo")
    assert fleet.wait_until_at_rest("web", AUTOSTARTED) == SOURCE
    assert starts_on(lab, destination, "web") == 1


@pytest.mark.long
def test_a_second_copy_is_reported_until_it_has_gone(lab):
    fleet, other = Fleet(lab), "r02-h01"
    definition = fleet.start(SOURCE, "web", autostart=True).XMLDesc()
    fleet.wait_until_listed({"web": SOURCE})
    note = lambda: lab.vms()["web"]["last_error"]
    mistake = fleet.connection(other).createXML(definition)
    wait_for(lambda: [event["kind"] for event in lab.events("web")] == ["doubled"])
    assert f"both {SOURCE} and {other}" in note()
    assert "RUNS TWICE" in lab.gangway("status").stdout
    mistake.destroy()
    wait_for(lambda: not note())

    fleet.connection(other).createXML(definition)
    wait_for(note)
    fleet.cut_power(other)
    wait_for(lambda: not note())
    assert fleet.running() == {"web": SOURCE} and fleet.copy(SOURCE, "web") == AUTOSTARTED

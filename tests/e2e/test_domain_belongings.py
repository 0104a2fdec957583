"""What a domain has beside its memory arrives, or the domain stays. No neighbour loses any."""

import json

import libvirt
import pytest
from domains import TPM, Fleet, xml
from harness import needs_root, wait_for
from test_domain_arrivals import SOURCE, drain_held, start
from virt import Copy, move_files

pytestmark = [needs_root, pytest.mark.long]

THERE = "r02-h01"
MEMBER = "<metadata><g:guest xmlns:g='urn:gangway:guest' group='db'/></metadata>"


def definitions(fleet, *options, status):
    report = fleet.drain("r01", "--move-definitions", "--json", *options, status=status)
    return {each["guest"]: each for each in json.loads(report)["definitions"]}


def test_an_aborted_move_leaves_the_destination_its_own_definition(lab):
    fleet = Fleet(lab, hosts=(1, 1), allow=["replace-definitions"], tpms=True)
    own = fleet.start(THERE, "web", "<title>own</title>", TPM, autostart=True)
    own.destroy()
    certificate = fleet.tpm_certificate(THERE, "web")
    start(lab, fleet, "web", more=f"<uuid>{own.UUIDString()}</uuid>", devices=TPM)
    with drain_held(lab, "web", "paused") as (drain, _, _):
        lab.command("strike", "kill", THERE)
        lab.gangway("cordon", THERE)
    lab.command("undo", "kill")
    assert drain.wait(300) == 3
    expected = {SOURCE: Copy("running", True, False), THERE: Copy("shut off", True, True)}
    wait_for(lambda: not move_files(lab) and fleet.copies("web") == expected)
    assert "<title>own</title>" in fleet.domain(THERE, "web").XMLDesc()
    assert fleet.tpm_certificate(THERE, "web") == certificate


@pytest.mark.parametrize("rule, places", [("--separate-hosts", 2), ("--separate-racks", 1)])
def test_shut_off_domains_keep_their_groups_rule_and_need_room(lab, rule, places):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    lab.gangway("group", "set", "db", rule)
    fleet.connection("r03-h01").defineXML(xml("db-0", MEMBER))
    for name in "db-1", "db-2", "db-3":
        fleet.connection(SOURCE).defineXML(xml(name, MEMBER))
    fleet.connection(SOURCE).defineXML(xml("huge").replace(">32<", ">4000000<"))
    for options in ["--dry-run"], []:
        found = definitions(fleet, *options, status=3)
        hosts = [each["destination"] for each in found.values() if each["destination"]]
        assert len(hosts) == len(set(hosts)) == places and "r03-h01" not in hosts
        assert sum("group" in each["reason"] for each in found.values()) == 3 - places
        assert "has room to start it" in found["huge"]["reason"]


def test_a_definition_stays_if_its_secret_or_its_kernel_may_differ_there(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    uuid, kernel = "5a1d0c52-0000-4000-8000-000000000009", "/var/lib/libvirt/boot/kernel"
    for host in fleet.uris:
        secret = f"<secret ephemeral='yes' private='yes'><uuid>{uuid}</uuid></secret>"
        fleet.connection(host).secretDefineXML(secret).setValue(host.encode())
        file = lab.layout.host(host).libvirt / kernel.removeprefix("/var/")
        file.parent.mkdir(exist_ok=True)
        file.write_bytes(bytes((4 << 20) + (20 << 10)) + host.encode() + bytes(4 << 20))
    encrypted = TPM.replace("'2.0'/>", f"'2.0'><encryption secret='{uuid}'/></backend>")
    fleet.connection(SOURCE).defineXML(xml("keyed", devices=encrypted))
    booted = xml("booted").replace("</os>", f"<kernel>{kernel}</kernel></os>")
    fleet.connection(SOURCE).defineXML(booted)
    found = definitions(fleet, status=3)
    assert "cannot be compared; set its value if it has none" in found["keyed"]["reason"]
    assert "other content" in found["booted"]["reason"]


def test_a_definition_goes_to_the_host_that_has_its_private_secret(lab):
    fleet = Fleet(lab, tpms=True)
    uuid = "5a1d0c52-0000-4000-8000-000000000008"
    for host in fleet.uris:
        secret = f"<secret ephemeral='no' private='yes'><uuid>{uuid}</uuid></secret>"
        value = b"another" if host == THERE else b"key"
        fleet.connection(host).secretDefineXML(secret).setValue(value)
    encrypted = TPM.replace("'2.0'/>", f"'2.0'><encryption secret='{uuid}'/></backend>")
    fleet.start(SOURCE, "db", devices=encrypted).destroy()
    fleet.wait_until_listed({})
    assert definitions(fleet, status=0)["db"]["destination"] == "r02-h02"
    wait_for(lambda: not move_files(lab))
    fleet.domain("r02-h02", "db").createWithFlags(libvirt.VIR_DOMAIN_START_PAUSED)

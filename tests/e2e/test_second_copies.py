"""No autostart begins a second copy of a domain that runs on another host."""

import json
import subprocess

import libvirt
import pytest
from domains import Fleet
from harness import BIN, needs_root, wait_for
from virt import Copy

pytestmark = [needs_root, pytest.mark.long]

LOST, OTHER = "r01-h01", "r02-h01"


def test_a_dead_host_that_returns_autostarts_only_what_runs_nowhere_else(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    definition = fleet.start(LOST, "web", autostart=True).XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    fleet.start(LOST, "db", autostart=True)
    fleet.wait_until_listed({"web": LOST, "db": LOST})
    fleet.cut_power(LOST, confirm=False)
    lab.gangway("host", "confirm-off", LOST)
    fleet.connection(OTHER).defineXML(definition).create()

    lab.command("undo")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web") == Copy("shut off", True, True)
    assert fleet.copy(LOST, "db").state == "running"
    wait_for(lambda: any("not been autostarted" in each["text"] for each in lab.events("web")))

    fleet.wait_until_listed({"web": OTHER, "db": LOST})
    findings = json.loads(lab.gangway("doctor", "--json", status=3).stdout)["findings"]
    (found,) = [each for each in findings if "autostart here" in each["text"]]
    assert (found["severity"], found["hosts"], found["guests"]) == ("PROBLEM", [LOST], ["web"])

    fleet.domain(OTHER, "web").destroy()
    fleet.domain(LOST, "web").create()


def test_a_roll_switches_off_no_host_that_would_autostart_a_second_copy(lab):
    fleet, ran = Fleet(lab, hosts=(1, 1)), lab.folder / "ran"
    definition = fleet.start(OTHER, "web").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    (second := fleet.connection(LOST).defineXML(definition)).setAutostart(True)
    fleet.wait_until_listed({"web": OTHER})
    log = lab.folder / "roll.log"
    words = "roll", "r01", "--reboots=false", "--run", f"touch {ran}"
    with log.open("w") as output:
        command = [BIN / "gangway", "--config", lab.layout.client_config, *words]
        roll = subprocess.Popen(command, stdout=output, stderr=output)
    lab._drains.append(roll)
    wait_for(lambda: "would autostart web" in log.read_text() or ran.exists())
    assert not ran.exists()
    second.undefine()
    assert roll.wait(120) == 0 and ran.exists()


@pytest.mark.known_issue
@pytest.mark.xfail(reason="a host that hears from no control host autostarts its domains")
def test_a_dead_host_that_returns_out_of_reach_starts_no_second_copy(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    definition = fleet.start(LOST, "web", autostart=True).XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    fleet.wait_until_listed({"web": LOST})
    fleet.cut_power(LOST)
    fleet.connection(OTHER).defineXML(definition).create()
    for host in "control-1", "control-2", "control-3":
        lab.command("strike", "kill", host)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web").state == "shut off"

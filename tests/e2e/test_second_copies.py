"""No autostart begins a second copy of a domain that runs on another host."""

import json
import subprocess

import libvirt
import pytest
from domains import Fleet
from gangway_lab import processes
from harness import BIN, needs_root, wait_for
from virt import Copy, libvirtd_of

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


def test_a_silent_hosts_old_list_bars_nothing_that_has_run_here_since(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    domains = [fleet.start(LOST, name) for name in ("web", "db")]
    for domain in domains:
        fleet.connection(OTHER).defineXML(domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE))
    fleet.wait_until_listed({"web": LOST, "db": LOST})
    fleet.cut_power(LOST, confirm=False)
    for name in "web", "db":
        fleet.domain(OTHER, name).setAutostart(True)
    fleet.domain(OTHER, "web").create()
    wait_for(lambda: fleet.running().get("web") == OTHER)
    fleet.cut_power(OTHER, confirm=False)

    lab.command("undo", "power-loss", OTHER)
    fleet.wait_for_libvirtd(OTHER)
    assert fleet.copy(OTHER, "web").state == "running"
    if fleet.copy(OTHER, "db").state != "running":  # a new coordinator would have no such list
        said = wait_for(lambda: [e["text"] for e in lab.events("db") if "autostarted" in e["text"]])
        assert "silent host" in said[0] and "undefine" not in said[0]


def test_a_restart_of_libvirtd_loses_no_autostart_that_is_being_held(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    fleet.start(LOST, "web", autostart=True)
    fleet.wait_until_listed({"web": LOST})
    for host in "control-1", "control-2", "control-3":  # so that the hook goes on holding it
        lab.command("strike", "kill", host)
    fleet.cut_power(LOST, confirm=False)
    lab.command("undo", "power-loss")
    everything = lambda: processes.descendants(libvirtd_of(lab, LOST))
    pid_file = lab.layout.host(LOST).libvirt_run / "libvirtd.pid"
    wait_for(lambda: pid_file.exists() and pid_file.read_text())
    wait_for(lambda: any(processes.arguments(pid)[:2] == ["sleep", "0.1"] for pid in everything()))
    lab.command("strike", "kill-libvirtd", LOST)
    lab.command("undo", "kill-libvirtd")
    lab.command("undo", "kill")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web").state == "running"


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

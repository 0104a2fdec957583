"""No autostart begins a second copy of a domain that runs on another host."""

import json
import os
import stat
import subprocess

import libvirt
import pytest
from domains import Fleet, disk, xml
from gangway_lab import linux, processes
from harness import BIN, etcdctl, needs_root, wait_for
from virt import Copy, libvirtd_of

pytestmark = [needs_root, pytest.mark.long]

LOST, OTHER, THIRD = "r01-h01", "r02-h01", "r02-h02"
CONTROL_HOSTS = "control-1", "control-2", "control-3"
STAYED_DOWN = Copy("shut off", True, True)


@pytest.fixture
def lun(lab):
    """Makes disks for which each host has its own node. As on a SAN, none sees another's locks."""
    devices = []

    def make(fleet, name):
        file = lab.layout.guests / name
        file.write_bytes(bytes(1 << 20))
        devices.append(linux.tool("losetup", "--find", "--show", file).strip())
        for host in fleet.uris:
            node = lab.layout.host(host).libvirt / "lib" / name
            os.mknod(node, stat.S_IFBLK | 0o600, os.stat(devices[-1]).st_rdev)
        return disk(f"/var/lib/{name}").replace("'file'", "'block'").replace("file=", "dev=")

    yield make
    for device in devices:
        linux.tool("losetup", "--detach", device)


def local_disk(lab, name):
    (lab.layout.guests / name).write_bytes(bytes(1 << 20))
    return disk(lab.layout.guests / name)


def definition_of(domain):
    return domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)


def kill(lab, *hosts):
    for host in hosts:
        lab.command("strike", "kill", host)


def wait_until_all_know_their_peers(fleet):
    def knows(host):
        file = fleet.lab.layout.host(host).data_dir / "peers"
        return file.exists() and all(each.encode() in file.read_bytes() for each in fleet.uris)

    wait_for(lambda: all(map(knows, fleet.uris)))
    for host in fleet.uris:  # the daemon may have yet to sync the file's name
        linux.tool("sync", fleet.lab.layout.host(host).data_dir)


def wait_until_refused(lab, name, reason):
    wait_for(lambda: any(f"here, since {reason}" in each["text"] for each in lab.events(name)))


def wait_until_running(fleet, host, name):
    wait_for(lambda: fleet.copy(host, name).state == "running")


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
    wait_until_running(fleet, LOST, "db")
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
    wait_until_running(fleet, OTHER, "web")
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
    wait_until_running(fleet, LOST, "web")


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


def test_peers_let_a_domain_start_while_no_control_host_answers(lab, lun):
    fleet = Fleet(lab, hosts=(1, 1))
    web, _ = (fleet.start(LOST, n, devices=lun(fleet, n), autostart=True) for n in ("web", "db"))
    definition = definition_of(web)
    wait_until_all_know_their_peers(fleet)
    kill(lab, *CONTROL_HOSTS)
    fleet.cut_power(LOST, confirm=False)
    fleet.connection(OTHER).defineXML(definition).create()
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)
    wait_until_running(fleet, LOST, "db")
    assert fleet.copy(LOST, "web") == STAYED_DOWN


def test_without_any_daemon_only_domains_that_could_spoil_a_disk_wait(lab, lun):
    fleet = Fleet(lab, hosts=(1, 1))
    names = "away", "by-hand", "later", "unwanted"
    domains = [fleet.start(LOST, n, devices=lun(fleet, n), autostart=True) for n in names]
    fleet.start(LOST, "local", devices=local_disk(lab, "local"), autostart=True)
    definition = definition_of(domains[0])
    fleet.wait_until_listed(dict.fromkeys([*names, "local"], LOST))
    fleet.cut_power(LOST, confirm=False)
    kill(lab, "everything")
    fleet.connection(OTHER).defineXML(definition).create()
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "local").state == "running"
    assert [fleet.copy(LOST, name) for name in names] == [STAYED_DOWN] * len(names)

    fleet.domain(LOST, "by-hand").create()
    fleet.domain(LOST, "by-hand").destroy()
    fleet.domain(LOST, "unwanted").setAutostart(False)
    lab.command("undo")
    wait_until_running(fleet, LOST, "later")
    wait_until_refused(lab, "away", "another host runs it")
    notes = lab.layout.host(LOST).libvirt_run / "libvirt"
    wait_for(
        lambda: not any(
            "waits" in n.read_text() for n in notes.glob("gangway.refused-*-????????????")
        )
    )
    assert {fleet.copy(LOST, name).state for name in ("away", "by-hand", "unwanted")} == {
        "shut off"
    }


@pytest.mark.parametrize("silence", ["kill", "partition"])
def test_a_host_that_returns_waits_for_a_silent_one_that_may_have_its_domain(lab, lun, silence):
    """A host that is cut off cannot be told from one without power. It counts after `confirm-off`."""
    fleet = Fleet(lab)
    web, _ = (fleet.start(LOST, n, devices=lun(fleet, n), autostart=True) for n in ("web", "db"))
    definition = definition_of(web)
    fleet.wait_until_listed({"web": LOST, "db": LOST})
    fleet.cut_power(LOST, confirm=False)
    if silence == "partition":
        lab.gangway("host", "confirm-off", LOST)
    lab.command("strike", silence, THIRD)
    status = lambda: json.loads(lab.gangway("status", "--json").stdout)
    wait_for(lambda: THIRD not in {each["name"] for each in status()["hosts"] if each["live"]})
    fleet.connection(THIRD).defineXML(definition).create()
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web") == STAYED_DOWN

    lab.command("undo")
    wait_until_running(fleet, LOST, "db")
    wait_until_refused(lab, "web", "another host runs it")
    assert fleet.copy(LOST, "web") == STAYED_DOWN


def test_two_hosts_that_boot_together_do_not_both_autostart_a_domain(lab, lun):
    fleet = Fleet(lab, hosts=(1, 1))
    first = fleet.connection(LOST).defineXML(xml("web", devices=lun(fleet, "web")))
    for domain in first, fleet.connection(OTHER).defineXML(definition_of(first)):
        domain.setAutostart(True)
    for host in LOST, OTHER:
        fleet.cut_power(host, confirm=False)
    lab.command("undo")
    for host in LOST, OTHER:
        fleet.wait_for_libvirtd(host)
    states = lambda: sorted(copy.state for copy in fleet.copies("web").values())
    is_refused = lambda: any("since another host runs" in e["text"] for e in lab.events("web"))
    wait_for(lambda: states() == ["running"] * 2 or is_refused())
    assert states() == ["running", "shut off"]


def test_a_stopped_domain_that_was_given_to_another_host_autostarts_there(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    domain = fleet.start(OTHER, "web")
    definition, uuid = definition_of(domain), domain.UUIDString().encode()
    is_stored = lambda: uuid in etcdctl(lab, "get", f"/gangway/rosters/{OTHER}")
    wait_for(is_stored)
    domain.destroy()
    wait_for(lambda: not fleet.running())
    domain.undefine()
    wait_for(lambda: not is_stored())
    fleet.connection(LOST).defineXML(definition).setAutostart(True)
    fleet.cut_power(LOST, confirm=False)
    lab.command("undo")
    fleet.wait_for_libvirtd(LOST)
    wait_until_running(fleet, LOST, "web")


def test_a_libvirtd_that_starts_long_after_the_boot_starts_no_second_copy(lab, lun):
    fleet = Fleet(lab, hosts=(1, 1))
    definition = definition_of(fleet.start(LOST, "web", devices=lun(fleet, "web"), autostart=True))
    fleet.wait_until_listed({"web": LOST})
    fleet.cut_power(LOST, confirm=False)
    lab.command("strike", "kill-libvirtd", LOST)
    lab.command("undo", "power-loss")
    wait_for(lambda: not fleet.running())
    fleet.wait_until_live()
    fleet.connection(OTHER).defineXML(definition).create()
    wait_for(lambda: fleet.running() == {"web": OTHER})
    lab.command("undo")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web") == STAYED_DOWN


def test_a_domain_that_stopped_here_and_then_ran_elsewhere_does_not_autostart(lab, lun):
    fleet = Fleet(lab, hosts=(1, 1))
    domain = fleet.start(LOST, "web", devices=lun(fleet, "web"), autostart=True)
    definition, uuid = definition_of(domain), domain.UUIDString().encode()
    is_stored = lambda host: uuid in etcdctl(lab, "get", f"/gangway/rosters/{host}")
    wait_for(lambda: is_stored(LOST))
    domain.destroy()
    wait_for(lambda: not fleet.running())
    fleet.cut_power(LOST, confirm=False)
    (second := fleet.connection(OTHER).defineXML(definition)).create()
    wait_for(lambda: is_stored(OTHER) and not is_stored(LOST))
    second.destroy()
    wait_for(lambda: not fleet.running())
    lab.command("undo")
    fleet.wait_for_libvirtd(LOST)
    wait_until_refused(lab, "web", "it ran on another host last")
    assert fleet.copy(LOST, "web") == STAYED_DOWN


@pytest.mark.known_issue
@pytest.mark.xfail(reason="it cannot tell this boot from one after which the domain must start")
def test_a_host_without_its_daemon_starts_no_second_copy_of_a_domain_without_disks(lab):
    fleet = Fleet(lab, hosts=(1, 1))
    definition = definition_of(fleet.start(LOST, "web", autostart=True))
    fleet.wait_until_listed({"web": LOST})
    fleet.cut_power(LOST)
    fleet.connection(OTHER).defineXML(definition).create()
    kill(lab, "everything")
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(LOST)
    assert fleet.copy(LOST, "web").state == "shut off"

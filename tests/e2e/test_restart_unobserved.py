"""What becomes of the domains of a host that ran unobserved, and then lost power."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import libvirt
import pytest
from domains import Fleet
from harness import needs_root, wait_for
from test_domain_definitions import disk_of, put_overlay, qcow2, unobserved_until_power_loss
from test_domain_restarts import AUTOSTARTED, starts_on
from test_lost_guests import accept_store
from test_restart_evidence import confirm_off
from test_restart_gate import (
    A2,
    B2,
    MIGRATE,
    A,
    B,
    answered,
    hosts_running,
    kinds_of_event,
    note_on,
    without_probe,
)
from test_wrong_store import CONTROL, await_marks, disputing, exchange_store

pytestmark = [needs_root, pytest.mark.long]

UNREPORTED = "ran on without reporting"


def live(lab):
    hosts = json.loads(lab.gangway("host", "list", "--json").stdout)
    return {host["name"] for host in hosts if host["live"]}


def waits(lab, name, home, why):
    """Returns once the domain waits for that reason, or has been given to another host."""
    wait_for(lambda: why in note_on(lab, name) or lab.vms()[name]["host"] != home)
    return lab.vms()[name]["host"] == home


@pytest.mark.parametrize("is_leader", [True, False])
def test_domains_wait_for_a_host_that_outlived_its_daemon(lab, is_leader):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    leader = json.loads(lab.gangway("rack", "list", "--json").stdout)[0]["leader"]
    [home] = {leader} if is_leader else {A, A2} - {leader}
    db = fleet.start(home, "db", devices=qcow2(lab, "base"))
    fleet.start(home, "web", autostart=True)
    fleet.start(home, "urgent")
    fleet.wait_until_listed(dict.fromkeys(["db", "web", "urgent"], home))
    lab.command("strike", "kill", home)
    overlay = put_overlay(lab, db)
    hook = lab.layout.host(home).libvirt / "etc/hooks/qemu.d/gangway"
    hook.unlink()
    subprocess.run(["sync", hook.parent], check=True)
    fleet.cut_power(home)
    confirm_off(lab, home)

    for name in "db", "web", "urgent":
        assert waits(lab, name, home, UNREPORTED)
    lab.gangway("vm", "reboot", "urgent")
    assert fleet.running()["urgent"] != home
    lab.command("undo")
    wait_for(lambda: len(fleet.running()) == 3)
    assert hosts_running(fleet, "web") == hosts_running(fleet, "db") == [home]
    assert disk_of(fleet.domain(home, "db")) == overlay


def test_domains_wait_for_a_host_that_had_power_while_it_was_cut_off(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    asked = lab.folder / "asked"
    right = lab.layout.power_probe.read_text()
    lab.set_probe(right.replace("\n", f'\n[ "$1" = {A} ] && echo >>{asked}\n', 1))
    lab.command("strike", "partition", "r01")
    wait_for(lambda: A not in live(lab))
    asked.write_text("")
    wait_for(lambda: len(asked.read_text()) >= 12)  # the pauses between these take over 10 s
    fleet.cut_power(A)
    assert waits(lab, "web", A, UNREPORTED)


@pytest.mark.parametrize("is_leader", [True, False])
def test_a_rack_remembers_a_change_that_could_not_be_published(lab, is_leader):
    fleet = Fleet(lab, hosts=(2, 2))
    without_probe(lab)
    leader = json.loads(lab.gangway("rack", "list", "--json").stdout)[0]["leader"]
    [home] = {leader} if is_leader else {A, A2} - {leader}
    db = fleet.start(home, "db", devices=qcow2(lab, "base"))
    fleet.wait_until_listed({"db": home})
    lab.command("strike", "partition", "r01")
    logged = len(fleet.log(home))
    put_overlay(lab, db, "apart")
    wait_for(lambda: f"the domain {db.UUIDString()}" in fleet.log(home)[logged:])
    fleet.cut_power(home)
    lab.command("undo", "partition")
    confirm_off(lab, home)
    assert waits(lab, "db", home, UNREPORTED)


def test_a_hook_that_was_removed_unobserved_is_back_before_libvirt_autostarts(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    hook = lab.layout.host(A).libvirt / "etc/hooks/qemu.d/gangway"
    with unobserved_until_power_loss(lab, fleet, A):
        hook.unlink()
        subprocess.run(["sync", hook.parent], check=True)
    wait_for(lambda: fleet.running().get("web") in (B, B2))

    lab.command("strike", "kill", A)
    lab.command("undo", "power-loss")
    autostarts = lambda: lab.layout.host(A).libvirtd_log.read_text().count("Failed to autostart")
    wait_for(lambda: autostarts() or starts_on(lab, A, "web") > 1)
    assert A not in hosts_running(fleet, "web")


@pytest.mark.skipif(not shutil.which("systemd-tmpfiles"), reason="needs systemd-tmpfiles")
def test_systemd_puts_the_hook_back_as_the_lab_does(tmp_path):
    rules = Path(__file__).resolve().parents[2] / "packaging/gangway.tmpfiles"
    boot = ["systemd-tmpfiles", "--root", tmp_path, "--create", "--boot", rules]
    subprocess.run(boot, check=True)
    assert not list(tmp_path.iterdir())  # as on a control host
    (tmp_path / "etc/libvirt/gangway").mkdir(parents=True)
    (tmp_path / "etc/libvirt/gangway/hook.sh").write_text("guard")
    subprocess.run(boot, check=True)
    hook = tmp_path / "etc/libvirt/hooks/qemu.d/gangway"
    assert hook.read_text() == "guard" and os.access(hook, os.X_OK)


def test_no_domain_is_booted_on_a_disk_that_has_been_given_an_overlay(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    without_probe(lab)  # so that only the storage can tell
    db = fleet.start(A, "db", devices=qcow2(lab, "base"))
    fleet.start(A, "web", devices=qcow2(lab, "web"))
    fleet.wait_until_listed({"db": A, "web": A})
    committed = lab.layout.guests / "committed"
    create = ["qemu-img", "create", "-u", "-f", "qcow2", "-F", "qcow2", "-b", "web"]
    subprocess.run([*create, committed, "8M"], check=True)
    os.utime(committed, (1e9, 1e9))
    lab.command("strike", "partition", "r01")
    overlay = put_overlay(lab, db)
    fleet.cut_power(A)
    confirm_off(lab, A)

    wait_for(lambda: overlay in note_on(lab, "db") or fleet.running().get("db", A) != A)
    assert not hosts_running(fleet, "db")
    wait_for(lambda: fleet.running().get("web") in (B, B2))
    lab.command("undo")
    wait_for(lambda: fleet.running().get("db") == A)
    assert disk_of(fleet.domain(A, "db")) == overlay


def break_probe(lab):
    """It calls A off. Returns the right one."""
    right = lab.layout.power_probe.read_text()
    lab.set_probe(f'#!/bin/sh\n[ "$1" = {A} ] && exit 2\nexit 0\n')
    return right


def test_a_probe_is_not_believed_while_the_hosts_address_answers(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "pause", A)
    break_probe(lab)
    assert waits(lab, "web", A, "its address answers")
    assert hosts_running(fleet, "web") == [A]


def test_a_probe_that_was_wrong_is_believed_once_it_has_said_on_of_a_silent_host(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    right = break_probe(lab)
    for name in CONTROL:  # a new coordinator tries the probe at once
        lab.command("strike", "kill", name)
    lab.command("undo", "kill")
    wait_for(lambda: answered(lambda: kinds_of_event(lab, A).count("probe")) == 1)
    lab.command("strike", "partition", A)
    wait_for(lambda: "it also said so while that host answered" in note_on(lab, "web"))

    lab.set_probe(right)
    wait_for(lambda: "probe" not in note_on(lab, "web"))
    wait_for(lambda: kinds_of_event(lab, A).count("probe") > 1)  # it is written after that
    assert kinds_of_event(lab, A).count("probe") == 2
    fleet.cut_power(A)
    assert wait_for(lambda: lab.vms()["web"]["state"] == "stopped" or kinds_of_event(lab, "web"))


def test_a_lost_guest_is_not_listed_as_running_while_the_store_is_disputed(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    exchange_store(lab, save_as="backup", put_back="backup")
    fleet.start(B, "later")
    wait_for(lambda: answered(lambda: "later" in fleet.running()))
    await_marks(lab)
    exchange_store(lab, save_as="real", put_back="backup")
    wait_for(lambda: len(disputing(lab)) == 3)
    fleet.cut_power(A)
    wait_for(lambda: "a store that the hosts trust" in note_on(lab, "web"))
    assert lab.vms()["web"]["state"] != "running"


def test_a_silent_host_is_not_forgotten_with_a_domain_that_ran_there(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    without_probe(lab)
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "kill", A)
    assert f"confirm-off {A}" in lab.gangway("host", "forget", A, status=1).stderr
    lab.gangway("vm", "delete", "web")
    lab.gangway("host", "forget", A)
    assert not lab.vms() and hosts_running(fleet, "web") == [A]


def test_a_start_that_fails_leaves_no_permit(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    without_probe(lab)
    fleet.start(A, "db", devices=qcow2(lab, "base"))
    fleet.wait_until_listed({"db": A})
    fleet.cut_power(A)
    (lab.layout.guests / "base").unlink()
    lab.command("undo")
    wait_for(lambda: "could not start it" in note_on(lab, "db"))

    def is_guarded():  # it has a permit during each of Gangway's own tries
        with pytest.raises(libvirt.libvirtError) as refusal:
            fleet.domain(A, "db").create()
        return "Wait for gangwayd" in str(refusal.value)

    wait_for(is_guarded)


def test_a_domain_is_kept_if_its_new_host_fails_before_it_has_seen_it(lab):
    fleet = Fleet(lab, hosts=(2, 2))
    domains = {name: fleet.start(A, name) for name in ("web", "stopped")}
    fleet.wait_until_listed(dict.fromkeys(domains, A))
    lab.command("strike", "kill", A2)
    for domain in domains.values():
        domain.migrateToURI3(fleet.uris[A2], {}, MIGRATE)
    fleet.domain(A2, "stopped").destroy()
    wait_for(lambda: not fleet.running())
    fleet.cut_power(A2)

    wait_for(lambda: "web" not in lab.vms() or f"{A2} to say" in note_on(lab, "web"))
    assert "web" in lab.vms()
    lab.command("undo")
    fleet.wait_until_listed({"web": A2})
    assert hosts_running(fleet, "web") == [A2] and starts_on(lab, A2, "stopped") == 1


def test_after_a_new_store_domains_start_once_all_hosts_of_the_old_one_have_answered(lab):
    fleet = Fleet(lab, hosts=(1, 2))
    fleet.start(A, "db", autostart=True)
    fleet.connection(B).defineXML(fleet.start(A, "twice").XMLDesc())
    fleet.wait_until_listed({"db": A, "twice": A})
    await_marks(lab)
    lab.command("strike", "partition", B2)
    for host in [A, B, *CONTROL]:
        fleet.cut_power(host)
    for name in CONTROL:
        shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
    lab.command("undo", "power-loss")
    accept_store(lab, 2)

    wait_for(lambda: "all the hosts of the former store" in note_on(lab, "db"))
    lab.command("undo", "partition")
    accept_store(lab, 1)
    wait_for(lambda: fleet.running() == {"db": A})
    assert fleet.copies("db") == {A: AUTOSTARTED}
    wait_for(lambda: f"{B} to undefine" in note_on(lab, "twice"))
    lab.gangway("vm", "reboot", "twice")
    assert hosts_running(fleet, "twice") == [A]

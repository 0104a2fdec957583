"""What a host does about a move that its earlier daemon has left."""

import subprocess

import libvirt
import pytest
from domains import Fleet
from harness import BIN, needs_root, wait_for
from test_domain_arrivals import SOURCE, boots, drain_held, start
from test_domain_owners import restart_libvirtd
from test_domain_unsettled import abort_without_a_daemon, arrive_without_a_daemon
from test_held_copies import empty_run_dir, kill_daemon_after_finish, resumes_on
from virt import FENCED, MOVES, Copy, move_files

pytestmark = [needs_root, pytest.mark.long]


def move_file(fleet, host, name):
    return fleet.lab.layout.host(host).libvirt / MOVES / fleet.domain(host, name).UUIDString()


@pytest.mark.parametrize("lost", ["run_dir", "libvirtd", "clock"])
def test_a_domain_that_others_resumed_and_suspended_after_finish_stays_suspended(lab, lost):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, _, host = kill_daemon_after_finish(lab, fleet, "web")
    domain = fleet.domain(host, "web")
    domain.resume()
    wait_for(lambda: resumes_on(lab, "web", host))
    used = domain.vcpus()[0][0][2]
    wait_for(lambda: domain.vcpus()[0][0][2] > used + 30e6)
    domain.suspend()
    if lost == "run_dir":
        empty_run_dir(lab, host)
    elif lost == "libvirtd":
        restart_libvirtd(lab, fleet, host)
    else:  # only its memory shows that it has run
        (note,) = lab.layout.host(host).libvirt_run.glob("libvirt/gangway/*/loaded-clock")
        note.unlink()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    wait_for(lambda: not move_files(lab))
    assert fleet.copies("web") == {host: Copy("paused", True, False)}
    assert resumes_on(lab, "web", host) == 1
    if lost == "clock":
        wait_for(lambda: any("virsh resume" in event["text"] for event in lab.events("web")))


def test_an_unreadable_move_file_fences_and_is_reported_until_it_is_removed(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    abort_without_a_daemon(fleet, "web")
    file = move_file(fleet, SOURCE, "web")
    file.write_bytes(file.read_bytes()[:-1])
    fleet.domain(SOURCE, "web").destroy()
    lab.command("undo", "kill")
    wait_for(lambda: "move file" in str(lab.vms()))
    wait_for(lambda: f"remove /etc/libvirt/gangway/moves/{file.name}" in fleet.log(SOURCE))
    with pytest.raises(libvirt.libvirtError, match=FENCED):
        fleet.domain(SOURCE, "web").create()

    file.unlink()
    wait_for(lambda: "move file" not in str(lab.vms()))
    fleet.domain(SOURCE, "web").create()
    assert lab.start_drain("r01").wait(300) == 0
    assert SOURCE not in fleet.copies("web")


def test_a_destination_whose_move_file_was_removed_keeps_the_domain_that_it_runs(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, host = arrive_without_a_daemon(fleet, "web")
    move_file(fleet, host, "web").unlink()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    wait_for(lambda: fleet.copies("web") == {host: Copy("running", True, True)})
    assert boots(lab, "web") == 1


def test_the_hook_is_put_back_and_fences_again(lab):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web")
    hook = lab.layout.host(SOURCE).libvirt / "etc/hooks/qemu.d/gangway-move"
    arrive_without_a_daemon(fleet, "web")
    script = hook.read_text()
    for spoil in (hook.unlink, lambda: hook.write_text("#!/bin/sh\n"), lambda: hook.chmod(0o644)):
        spoil()
        wait_for(lambda: hook.exists() and hook.stat().st_mode & 1 and hook.read_text() == script)
    domain.destroy()
    with pytest.raises(libvirt.libvirtError, match=FENCED):
        domain.create()


def test_a_source_that_boots_without_its_hook_and_its_daemon_starts_no_second_copy(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", "resumed") as (drain, _, host):
        lab.command("strike", "kill", SOURCE)
    fleet.start(SOURCE, "zebra", autostart=True)  # it shows that libvirt has done its autostarts
    (lab.layout.host(SOURCE).libvirt / "etc/hooks/qemu.d/gangway-move").unlink()
    fleet.cut_power(SOURCE, confirm=False)
    lab.command("strike", "kill", SOURCE)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(SOURCE)
    wait_for(lambda: fleet.copy(SOURCE, "zebra").state == "running")
    assert fleet.copy(SOURCE, "web").state == "shut off"
    lab.command("undo")
    assert fleet.wait_until_at_rest("web", Copy("running", True, True)) == host
    assert boots(lab, "web") == 1


def test_a_source_that_has_won_and_boots_without_its_hook_gets_its_autostart_back(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    abort_without_a_daemon(fleet, "web")
    (lab.layout.host(SOURCE).libvirt / "etc/hooks/qemu.d/gangway-move").unlink()
    fleet.cut_power(SOURCE, confirm=False)
    lab.command("strike", "kill", SOURCE)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(SOURCE)
    lab.command("undo")
    assert fleet.wait_until_at_rest("web", Copy("running", True, True)) == SOURCE
    link = lab.layout.host(SOURCE).libvirt / "etc/qemu/autostart/web.xml"
    assert str(link.readlink()) == "/etc/libvirt/qemu/web.xml"


@pytest.mark.parametrize("moment", ["paused", "committed"])
def test_a_lost_host_starts_no_domain_that_was_defined_elsewhere_meanwhile(lab, moment):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    with drain_held(lab, "web", moment) as (_, _, destination):
        lost = SOURCE if moment == "paused" else destination
        fleet.cut_power(lost, confirm=False)
    wait_for(lambda: any(event["kind"] == "stranded" for event in lab.events("web")))
    (third,) = set(fleet.uris) - {SOURCE, destination}
    fleet.connection(third).defineXML(lab.gangway("vm", "definition", "web").stdout).create()
    lab.command("undo")
    fleet.wait_for_libvirtd(lost)
    wait_for(lambda: f"since it runs on {third}" in lab.vms()["web"]["last_error"])
    assert fleet.copy(lost, "web") == Copy("shut off", True, True) and lost in move_files(lab)
    lab.gangway("vm", "settle", "web", "--on", lost, status=1)
    lab.gangway("vm", "settle", "web", "--on", third)
    wait_for(lambda: not move_files(lab))
    assert fleet.copies("web") == {third: Copy("running", True, False)}


def test_an_arrival_that_libvirt_refuses_leaves_no_placeholder(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    others = set(fleet.uris) - {SOURCE}
    hooks = [lab.layout.host(host).libvirt / "etc/hooks/qemu.d/veto" for host in others]
    for hook in hooks:
        hook.write_text("#!/bin/sh\necho not today >&2; exit 1\n")
        hook.chmod(0o755)
    drain = lab.start_drain("r01")
    wait_for(lambda: "not today" in fleet.log(SOURCE))
    lab.gangway("drains", "cancel")
    drain.wait(300)
    assert fleet.wait_until_at_rest("web", Copy("running", True, True)) == SOURCE


def test_a_host_may_leave_only_once_it_has_settled(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    abort_without_a_daemon(fleet, "web")
    files = lab.layout.host(SOURCE)
    leave = [files.enter, BIN / "gangwayd", "--config", files.config, "leave"]
    refused = subprocess.run(leave, capture_output=True, text=True)
    assert refused.returncode == 1 and "web is moving" in refused.stderr
    lab.command("undo", "kill")
    wait_for(lambda: not move_files(lab))
    subprocess.run(leave, check=True)
    assert fleet.copies("web") == {SOURCE: Copy("running", True, True)}

"""What a host does about a move that its earlier daemon has left."""

import subprocess

import libvirt
import pytest
from domains import Fleet
from harness import BIN, needs_root, wait_for
from test_domain_arrivals import SOURCE, boots, start
from test_domain_owners import restart_libvirtd
from test_domain_unsettled import abort_without_a_daemon, arrive_without_a_daemon
from test_held_copies import empty_run_dir, kill_daemon_after_finish, resumes_on
from virt import FENCED, MOVES, Copy, move_files

pytestmark = [needs_root, pytest.mark.long]


def move_file(fleet, host, name):
    return fleet.lab.layout.host(host).libvirt / MOVES / fleet.domain(host, name).UUIDString()


@pytest.mark.parametrize("lost", ["run_dir", "libvirtd", "processor time"])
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
    else:  # as after a run that is too short to be measured
        (note,) = lab.layout.host(host).libvirt_run.glob("libvirt/gangway/*/arrival")
        note.write_text(str(10**12))
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    wait_for(lambda: not move_files(lab))
    assert fleet.copies("web") == {host: Copy("paused", True, False)}
    assert resumes_on(lab, "web", host) == 1
    if lost == "processor time":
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

"""The two copies of a move, while a daemon is down between the root and the commit."""

import contextlib
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import libvirt
import pytest
from domains import Fleet, disk, xml
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, scenario, vms, wait_for
from libvirt_relay import RESUME, relay_calls
from test_commands import ask
from test_domain_arrivals import (
    SOURCE,
    assert_is_shut_off_and_starts,
    boots,
    drain_held,
    handed_over,
    keep_writers_out,
    moves,
    start,
)
from virt import Copy, Hosts, holders, is_held_on, move_files, qemu_processes

pytestmark = [needs_root, pytest.mark.long]

RUNNING = Copy("running", True, False)


def resumes_on(lab, name, host):
    return sum(line["event"] == "resume" and line["host"] == host for line in lab.log(name))


def try_to_resume(fleet, host, name):
    """Returns libvirt's error, or None."""
    try:
        libvirt.open(fleet.uris[host]).lookupByName(name).resume()
    except libvirt.libvirtError as error:
        return str(error)


def empty_run_dir(lab, host):
    for entry in lab.layout.host(host).run_dir.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


def with_disk(lab, fleet, name):
    lab.layout.guests.mkdir(exist_ok=True)
    volume = lab.layout.guests / "volume"
    volume.write_bytes(bytes(1 << 20))
    start(lab, fleet, name, devices=disk(volume))
    return volume


@contextlib.contextmanager
def root_arrived(lab, name, in_pause=lambda destination: None):
    """Yields as drain_held(), while the destination's QEMU is stopped before it has loaded."""
    with drain_held(lab, name, "paused") as (drain, qemu, destination):
        processes.freeze([qemu])
        in_pause(destination)
    wait_for(lambda: is_held_on(lab, destination))
    yield drain, qemu, destination
    processes.send([qemu], signal.SIGCONT)


@contextlib.contextmanager
def emulated_guest_paused(lab, name):
    """Yields the drain."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, "paused", None)
    try:
        drain = lab.start_drain("r01")
        wait_for(lambda: breakpoints.caught_on(name, "paused"))
        yield drain
    finally:
        breakpoints.release(name, "paused", None)


def kill_daemon_after_finish(lab, fleet, name, in_pause=lambda destination: None):
    """Its call to resume the domain never reaches libvirtd."""
    resumes = threading.Event()

    def lose_first_resume(procedure, call):
        if procedure != RESUME or resumes.is_set():
            return call
        resumes.set()
        return b""

    for host in fleet.uris.keys() - {SOURCE}:
        relay_calls(lab, fleet, host, lose_first_resume)
    with root_arrived(lab, name, in_pause) as (drain, qemu, destination):
        pass
    assert resumes.wait(120)
    lab.command("strike", "kill", destination)
    finished = [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_USER]
    assert fleet.domain(destination, name).state() == finished
    return drain, qemu, destination


def test_the_sources_copy_cannot_be_resumed_whatever_is_down(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, qemu, destination = handed_over(lab, "web")
    before = resumes_on(lab, "web", SOURCE)
    lab.command("strike", "kill", SOURCE)
    fleet.end_holder(SOURCE, "web")
    assert try_to_resume(fleet, SOURCE, "web")
    lab.command("strike", "kill-libvirtd", SOURCE)
    lab.command("undo", "kill-libvirtd", SOURCE)
    wait_for(lambda: Hosts(lab).copies("web")[SOURCE].state != "unknown")
    assert try_to_resume(fleet, SOURCE, "web")
    assert resumes_on(lab, "web", SOURCE) == before

    # The next daemon knows nothing of that copy, and is raced until it has ended it.
    empty_run_dir(lab, SOURCE)
    has_ended = threading.Event()

    def insist():
        while not has_ended.wait(0.01):
            try_to_resume(fleet, SOURCE, "web")

    racer = threading.Thread(target=insist)
    racer.start()
    try:
        lab.command("undo", "kill")
        assert drain.wait(300) == 0
    finally:
        has_ended.set()
        racer.join()
    wait_for(lambda: list(qemu_processes(lab, "web")) == [qemu])
    assert resumes_on(lab, "web", SOURCE) == before
    assert Hosts(lab).copies("web") == {destination: RUNNING}


@pytest.mark.parametrize("job", ["the move's", "the keeper's"])
def test_a_command_that_waits_for_the_spare_copy_fails_though_the_daemon_restarts(lab, job):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, qemu, destination = handed_over(lab, "web")
    if job == "the keeper's":
        first = wait_for(lambda: holders(lab))
        lab.command("strike", "kill-libvirtd", SOURCE)
        lab.command("undo", "kill-libvirtd", SOURCE)
        wait_for(lambda: holders(lab) - first)
    lab.command("strike", "kill", SOURCE)
    stop = threading.Event()

    def insist():
        command = ["virsh", "-c", fleet.uris[SOURCE], "desc", "web", "--live", "changed"]
        while subprocess.run(command, capture_output=True).returncode != 0:
            if stop.wait(0.01):
                return False
        return True

    with ThreadPoolExecutor() as pool:
        has_succeeded = pool.submit(insist)
        try:
            lab.command("undo", "kill")
            assert drain.wait(300) == 0
            wait_for(lambda: list(qemu_processes(lab, "web")) == [qemu])
        finally:
            stop.set()
    assert not has_succeeded.result()
    wait_for(lambda: not holders(lab))


def test_a_spare_copy_that_ends_while_no_daemon_knows_it_leaves_no_job(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    (spare,) = qemu_processes(lab, "web")
    drain, _, destination = handed_over(lab, "web")
    lab.command("strike", "kill", SOURCE)
    processes.kill([spare])
    empty_run_dir(lab, SOURCE)
    lab.command("undo", "kill")
    wait_for(lambda: not holders(lab))
    assert drain.wait(300) == 0
    wait_for(lambda: fleet.copies("web") == {destination: RUNNING})


def test_the_sources_copy_runs_on_after_an_abort_though_run_dir_was_emptied(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with root_arrived(lab, "web") as (drain, qemu, _):
        before = resumes_on(lab, "web", SOURCE)
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    empty_run_dir(lab, SOURCE)
    lab.command("undo", "kill")
    wait_for(lambda: resumes_on(lab, "web", SOURCE) > before)
    assert drain.wait(300) == 0
    assert boots(lab, "web") == 1
    assert list(fleet.copies("web").values()) == [RUNNING]


@pytest.mark.parametrize("has_namesake", [False, True])
def test_a_saved_copy_runs_on_when_its_daemon_returns_after_the_drain_has_ended(lab, has_namesake):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    (own,) = qemu_processes(lab, "web")
    with root_arrived(lab, "web") as (_, qemu, destination):
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    wait_for(lambda: not lab.vms()["web"]["destination"])
    lab.gangway("drains", "cancel")
    wait_for(lambda: move_files(lab) == {SOURCE} and list(fleet.copies("web")) == [SOURCE])
    if has_namesake:
        fleet.connection(destination).createXML(xml("web"))
        wait_for(lambda: destination in fleet.running().values())
    lab.command("undo", "kill")
    wait_for(lambda: not move_files(lab) and SOURCE in fleet.running().values())
    assert own in qemu_processes(lab, "web")
    assert fleet.copy(SOURCE, "web") == Copy("running", True, True)


def test_a_quiet_stop_ends_though_run_dir_was_emptied(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with drain_held(lab, "web", "stopping") as (drain, _, _):
        lab.command("strike", "kill", SOURCE)
    empty_run_dir(lab, SOURCE)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert list(fleet.copies("web").values()) == [RUNNING]


def test_a_domain_that_others_ran_while_its_daemon_was_down_does_not_go_back(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    fleet.domain(destination, "web").resume()
    fleet.domain(destination, "web").destroy()
    lab.command("undo", "kill")
    drain.wait(300)
    assert_is_shut_off_and_starts(fleet, "web")


def test_a_domain_that_others_ran_does_not_go_back_though_libvirtd_missed_its_end(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, qemu, destination = kill_daemon_after_finish(lab, fleet, "web")
    before = resumes_on(lab, "web", SOURCE)
    fleet.domain(destination, "web").resume()
    lab.command("strike", "kill-libvirtd", destination)
    processes.kill([qemu])
    tries = fleet.log(destination).count("will try again")
    lab.command("undo", "kill", destination)
    has_gone_back = lambda: resumes_on(lab, "web", SOURCE) > before
    wait_for(lambda: has_gone_back() or fleet.log(destination).count("will try again") > tries)
    assert not has_gone_back()
    lab.command("undo", "kill-libvirtd")
    drain.wait(300)
    assert_is_shut_off_and_starts(fleet, "web")


def test_an_edit_of_a_domain_that_has_just_arrived_stands(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web", autostart=True)
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "web")
    xml = fleet.domain(destination, "web").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    edited = fleet.connection(destination).defineXML(
        xml.replace("</name>", "</name><title>new</title>")
    )
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.copies("web") == {destination: Copy("running", True, True)}
    assert "<title>new</title>" in edited.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)


def test_a_domain_that_a_restarted_daemon_cannot_resume_goes_back(lab):
    fleet = Fleet(lab)
    with open(with_disk(lab, fleet, "db")) as holder:
        lock = lambda _: keep_writers_out(holder)
        drain, _, destination = kill_daemon_after_finish(lab, fleet, "db", lock)
        lab.command("undo", "kill")
        wait_for(lambda: "it goes back to its source" in fleet.log(destination))
    assert drain.wait(300) == 0
    assert boots(lab, "db") == 1
    assert list(fleet.copies("db").values()) == [RUNNING]


def test_a_pause_before_the_root_ends_without_the_store_though_libvirtd_restarts_in_it(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("web", "stopping", None)
    drain = lab.start_drain("r01")
    wait_for(lambda: breakpoints.caught_on("web", "stopping"))
    lab.command("strike", "pause", "store-quorum")
    lab.command("strike", "kill-libvirtd", SOURCE)
    breakpoints.release("web", "stopping", None)
    wait_for(lambda: "resuming: " in fleet.log(SOURCE))  # in vain
    lab.command("undo", "kill-libvirtd")
    wait_for(lambda: resumes_on(lab, "web", SOURCE))
    lab.command("undo", "pause")
    assert drain.wait(300) == 0


def test_a_refused_domain_goes_back_though_its_daemon_dies_as_it_is_ended(lab):
    fleet = Fleet(lab)
    gate = lab.folder / "gate"
    with open(with_disk(lab, fleet, "db")) as holder:
        with drain_held(lab, "db", "paused") as (drain, _, destination):
            keep_writers_out(holder)
            gate.touch()
            hook = lab.layout.host(destination).libvirt / "etc/hooks/qemu.d/wait"
            hook.write_text(
                f'#!/bin/sh\n[ "$2" = stopped -a -e {gate} ] || exit 0\n'
                f"echo here > {gate}; while [ -e {gate} ]; do sleep 0.1; done\n"
            )
            hook.chmod(0o755)
        wait_for(gate.read_text)
        lab.command("strike", "kill", destination)
        gate.unlink()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert boots(lab, "db") == 1
    assert list(fleet.copies("db").values()) == [RUNNING]


def test_an_emulated_guests_pause_is_reported_whole_though_its_destination_dies_in_it(lab):
    lab.up(scenario(vms(count=1), hosts=(1, 3)))
    with emulated_guest_paused(lab, "web-0001") as drain:
        destination = lab.vms()["web-0001"]["destination"]
        run_dir = lab.layout.host(destination).run_dir
        arriving = [
            pid
            for pid in processes.descendants(int(lab.layout.reaper_pid.read_text()))
            if "gangway-guest" in str(processes.arguments(pid)[:1])
            and pid != lab.log("web-0001")[0]["pid"]
        ]
        processes.freeze(arriving)
    wait_for(lambda: any(run_dir.glob("*/paused-since")))  # the root has arrived
    began = time.monotonic()
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set("web-0001", "committed", None)  # just before the resume
    processes.send(arriving, signal.SIGCONT)
    wait_for(lambda: lab.vms()["web-0001"]["host"] == destination)
    lab.command("strike", "kill", destination)
    wait_for(lambda: "to report that it runs there" in str(ask(lab, "drains", "list")))
    assert drain.poll() is None and lab.log("web-0001")[-1]["event"] == "pause"
    at_least = time.monotonic() - began
    breakpoints.release("web-0001", "committed", None)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    (move,) = moves(lab)
    assert int(move["stats"]["pause_us"]) / 1e6 >= at_least


def test_a_reinstall_in_a_move_does_not_end_a_guest_whose_name_is_then_taken(lab):
    lab.up(scenario(vms(count=1, memory="4MiB"), hosts=(1, 2)))
    process = Path(f"/proc/{wait_for(lambda: lab.log('web-0001'))[0]['pid']}/exe")
    others = ["r02-h01", "r02-h02"]
    with emulated_guest_paused(lab, "web-0001") as drain:
        drain.kill()
        lab.command("strike", "kill", SOURCE)
    for host in others:
        lab.command("strike", "wipe", host)
    for entry in Path(lab.hosts()[SOURCE]["data_dir"]).iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    for name in ("control-1", "control-2", "control-3"):
        lab.command("strike", "power-loss", name)
        shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
    lab.command("undo", "power-loss")
    lab.command("undo", "wipe")

    def hosts():
        with contextlib.suppress(AssertionError, ValueError, subprocess.CalledProcessError):
            return [host for host in ask(lab, "status")["hosts"] if host["live"]]
        return []

    wait_for(lambda: len(hosts()) == 2)
    file = lab.layout.definitions
    file.write_text(file.read_text().replace("r01", "r02"))
    lab.gangway("vm", "create", file)
    lab.command("undo")
    log = lab.layout.host(SOURCE).log
    wait_for(lambda: not process.exists() or "another guest of this name" in log.read_text())
    assert process.exists()

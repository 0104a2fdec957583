"""A site's own commands around each move, and what others do to a domain while it is moving."""

import itertools
import json
import os
import signal

import libvirt
import pytest
from domains import Fleet, xml
from gangway_lab import processes
from harness import needs_root, wait_for
from libvirt_relay import IS_ACTIVE, relay_calls
from test_domain_arrivals import drain_held, start
from virt import Copy, has_loaded, is_held_on, libvirtd_of, move_files, qemu_processes

pytestmark = needs_root

SOURCE = "r01-h01"
RUNNING = Copy("running", True, False)


def with_hooks(lab, names, before, timeout="45s"):
    """Returns the fleet, and a function that reads the second hook's records."""
    fleet, records = Fleet(lab), lab.folder / "records"
    records.touch()
    after = f"echo $GANGWAY_DOMAIN $GANGWAY_OUTCOME $GANGWAY_HOST >>{records}; exit 1"
    hooks = {"before_move": ["sh", "-c", before], "after_move": ["sh", "-c", after]}
    fleet.configure([SOURCE], "hooks", timeout=timeout, **hooks)
    for name in names:
        fleet.start(SOURCE, name)
    fleet.wait_until_listed(dict.fromkeys(names, SOURCE))
    return fleet, lambda: sorted(records.read_text().splitlines())


def test_a_hook_can_veto_and_one_that_fails_or_hangs_harms_no_guest(lab):
    before = """case $GANGWAY_GUEST in
        vetoed) echo "not to $GANGWAY_DESTINATION today"; exit 1;;
        hung) sleep 1000;;
    esac"""
    fleet, records = with_hooks(lab, ["free", "hung", "vetoed"], before, timeout="5s")
    assert "hook may yet veto" in fleet.drain("r01", "--dry-run")
    drain = json.loads(fleet.drain("r01", "--json", status=3))
    reasons = {each["guest"]: each["reason"] for each in drain["refusals"]}
    assert "hook refused: not to r02-h0" in reasons["vetoed"]
    assert "did not end within" in reasons["hung"]
    for name in reasons:
        assert fleet.copies(name) == {SOURCE: RUNNING}
    moved = f"free moved {fleet.running()['free']}"
    wait_for(lambda: records() == [moved, f"hung stayed {SOURCE}", f"vetoed stayed {SOURCE}"])


@pytest.mark.long
def test_the_second_hook_is_told_where_a_shut_off_domain_is_defined(lab):
    fleet, records = with_hooks(lab, [], "[ $GANGWAY_DOMAIN = free ]")
    for name in "free", "vetoed":
        fleet.connection(SOURCE).defineXML(xml(name))
    wait_for(lambda: all(name in fleet.drain("r01", "--dry-run") for name in ("free", "vetoed")))
    fleet.drain("r01", "--move-definitions", status=3)
    (host,) = set(fleet.copies("free")) - {SOURCE}
    wait_for(lambda: len(set(records())) == 2)
    assert set(records()) == {f"free stopped {host}", f"vetoed stopped {SOURCE}"}


@pytest.mark.slow
def test_a_drain_waits_for_hooks_that_take_turns(lab):
    """Eight run at once, so the last ends over a minute after the last move."""
    fleet, names = Fleet(lab, hosts=(1, 1)), [f"web-{number}" for number in range(20)]
    fleet.configure([SOURCE], "hooks", timeout="45s", after_move=["sleep", "40"])
    for name in names:
        fleet.connection(SOURCE).defineXML(xml(name).replace(">32<", ">8<")).create()
    fleet.wait_until_listed(dict.fromkeys(names, SOURCE))
    assert "Safe to switch off" in fleet.drain("r01")


def gate_in(lab):
    """A first hook that holds each move, once it is open, until the folder has a file `open`."""
    wait = f"until [ -e {lab.folder}/open ]; do sleep 0.05; done"
    return f"touch {lab.folder}/at-gate-$GANGWAY_GUEST; {wait}"


@pytest.mark.long
def test_the_second_hook_runs_even_if_the_daemon_died_after_the_first(lab):
    fleet, records = with_hooks(lab, ["web"], gate_in(lab))
    drain = lab.start_drain("r01")
    wait_for((lab.folder / "at-gate-web").exists)
    lab.command("strike", "kill", SOURCE)
    (lab.folder / "open").touch()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert {f"web moved {fleet.running()['web']}", f"web stayed {SOURCE}"} == set(records())


@pytest.mark.long
def test_the_second_hook_is_told_of_a_start_while_the_guest_was_looked_for(lab):
    fleet, records = with_hooks(lab, [], "true")
    start(lab, fleet, "web")
    looks = itertools.count(1)  # since the source gave it up

    def start_after_first_look(host):
        def change(procedure, message):
            if procedure == IS_ACTIVE and "it has left this host" in fleet.log(SOURCE):
                if next(looks) == 2:
                    fleet.domain(host, "web").create()
            return message

        return change

    for host in set(fleet.uris) - {SOURCE}:
        relay_calls(lab, fleet, host, start_after_first_look(host))
    with drain_held(lab, "web", "resumed") as (_, _, destination):
        lab.command("strike", "kill", SOURCE)
    wait_for(lambda: move_files(lab) == {SOURCE})
    fleet.domain(destination, "web").destroy()
    lab.command("undo", "kill")
    assert wait_for(records) == [f"web moved {destination}"]


@pytest.mark.long
def test_the_second_hook_of_a_domain_that_died_with_libvirtd_runs_when_that_is_back(lab):
    fleet, records = with_hooks(lab, ["web"], gate_in(lab))
    drain = lab.start_drain("r01")
    wait_for((lab.folder / "at-gate-web").exists)
    lab.command("strike", "kill-libvirtd", SOURCE)
    processes.kill(list(qemu_processes(lab, "web")))
    (lab.folder / "open").touch()
    wait_for(lambda: "aborted: " in fleet.log(SOURCE))
    lab.gangway("drains", "report", status=3)
    lab.command("undo", "kill-libvirtd")
    drain.wait(300)
    fleet.drain("r01")
    assert set(records()) == {"web stopped"}


@pytest.mark.long
def test_what_others_do_during_a_move_stands(lab):
    names = ["stopped", "suspended", "edited"]
    fleet, _ = with_hooks(lab, names, gate_in(lab))
    drain = lab.start_drain("r01")
    wait_for(lambda: len(list(lab.folder.glob("at-gate-*"))) == len(names))
    fleet.domain(SOURCE, "stopped").destroy()
    fleet.domain(SOURCE, "suspended").suspend()
    edited = fleet.domain(SOURCE, "edited")
    edited.setAutostart(True)
    edited.setMetadata(
        libvirt.VIR_DOMAIN_METADATA_TITLE, "new", None, None, libvirt.VIR_DOMAIN_AFFECT_CONFIG
    )
    (lab.folder / "open").touch()
    assert drain.wait(300) == 0

    now = fleet.running()
    assert fleet.copies("stopped") == {SOURCE: Copy("shut off", True, False)}
    assert fleet.copies("suspended") == {now["suspended"]: Copy("paused", True, False)}
    assert fleet.copies("edited") == {now["edited"]: Copy("running", True, True)}
    inactive = fleet.domain(now["edited"], "edited").XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE)
    assert "<title>new</title>" in inactive


@pytest.mark.long
def test_the_second_hook_does_not_say_moved_of_a_domain_that_goes_back(lab):
    fleet, records = with_hooks(lab, [], "true")
    start(lab, fleet, "web")
    with drain_held(lab, "web", "paused") as (drain, qemu, destination):
        processes.freeze([qemu])
    wait_for(lambda: is_held_on(lab, destination))
    lab.command("strike", "pause", "store-quorum")
    processes.send([qemu], signal.SIGCONT)
    wait_for(lambda: has_loaded(qemu))
    processes.freeze([libvirtd_of(lab, destination)])
    lab.command("undo", "pause")
    # On a very slow machine the move may be aborted before its handover.
    wait_for(lambda: lab.vms()["web"]["host"] != SOURCE or records())
    lab.command("strike", "kill", destination)
    processes.kill([qemu])
    os.kill(libvirtd_of(lab, destination), signal.SIGCONT)

    starts = fleet.log(SOURCE).count("ready, with")
    lab.command("strike", "kill", SOURCE)
    lab.command("undo", "kill", SOURCE)
    wait_for(lambda: fleet.log(SOURCE).count("ready, with") > starts)
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert [line for line in records() if "moved" in line] == [
        f"web moved {fleet.running()['web']}"
    ]

"""After the handover a source reads its old disks again, whatever happens to its daemon. Meanwhile the
domain can be started at its destination."""

import contextlib
import json

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, IMAGES, SOURCE
from running_disks import DISKS, RunningFleet
from test_local_disk_faults import bring_back
from virt import move_files

pytestmark = [needs_root, pytest.mark.long]
slow = pytest.mark.slow


def last_move(lab):
    return json.loads(lab.gangway("drains", "report", "--json").stdout)["moves"][-1]


def notes(lab):
    return list(lab.layout.host(SOURCE).run_dir.glob("sent-*"))


def write_unseen(fleet, name):
    (hidden,) = fleet.hidden(SOURCE, f"{name}.moving")
    with open(fleet.images(SOURCE) / hidden, "r+b") as file:
        file.seek(4096)
        file.write(b"unseen")


def kill_the_source_after_the_handover(fleet):
    drain, released = fleet.drain_until("handed over")
    fleet.lab.command("strike", "kill", SOURCE)
    released.set()
    return drain


def assert_is_reported_and_kept(fleet):
    wait_for(lambda: not move_files(fleet.lab))
    assert len(fleet.hidden(SOURCE, ".kept")) == len(DISKS) == len(fleet.hidden(SOURCE))
    assert "BROKEN PROMISE" in fleet.lab.gangway("status").stdout
    assert not notes(fleet.lab)


@pytest.mark.parametrize("name", ["data.raw", pytest.param("db.qcow2", marks=slow)])
def test_the_next_daemon_finds_a_write_that_nothing_has_seen(lab, name):
    fleet = RunningFleet(lab)
    kill_the_source_after_the_handover(fleet)
    write_unseen(fleet, name)
    lab.command("undo", "kill")
    assert_is_reported_and_kept(fleet)


@slow
@pytest.mark.parametrize("has_copy", [True, False])
def test_so_does_one_that_comes_after_the_commit(lab, has_copy):
    fleet = RunningFleet(lab)
    kill_the_source_after_the_handover(fleet)
    write_unseen(fleet, "data.raw")
    wait_for(lambda: move_files(lab) == {SOURCE})
    if not has_copy:
        fleet.domain(SOURCE, "db").destroy()
    lab.command("undo", "kill")
    assert_is_reported_and_kept(fleet)


@slow
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("clusters", ["free", "free and used"])
def test_only_the_free_clusters_of_an_image_may_differ(lab, clusters, restarts):
    fleet, cluster = RunningFleet(lab), 64 << 10
    fleet.is_writing = False
    fleet.io(SOURCE, 0, f"write -q -P 1 32M {2 * cluster}")
    fleet.io(SOURCE, 0, "flush")
    mapping = ["qemu-img", "map", "-U", "--output=json", "--start-offset=32M", IMAGES / "db.qcow2"]
    written = json.loads(fleet.tool(SOURCE, *mapping))[0]
    assert written["length"] == 2 * cluster
    fleet.io(SOURCE, 0, f"discard -q 32M {cluster}")
    _, released = fleet.drain_until("handed over")
    (hidden,) = fleet.hidden(SOURCE, "db.qcow2.moving")
    with open(fleet.images(SOURCE) / hidden, "r+b") as file:
        file.seek(written["offset"])
        file.write(b"\2" * (cluster + (clusters != "free")))
    if restarts:
        fleet.restart([SOURCE])
    released.set()
    wait_for(lambda: not move_files(lab))
    assert len(fleet.hidden(SOURCE, ".old" if clusters == "free" else ".kept")) == len(DISKS)


@pytest.mark.parametrize("has_notes", [True, pytest.param(False, marks=slow)])
def test_it_claims_a_check_only_if_it_knows_what_was_sent(lab, has_notes):
    fleet = RunningFleet(lab)
    drain = kill_the_source_after_the_handover(fleet)
    assert len(notes(lab)) == len(DISKS)
    if not has_notes:
        notes(lab)[0].unlink()
    lab.command("undo", "kill")
    drain.wait(300)
    assert fleet.assert_whole_on_one_host() == DESTINATION
    assert last_move(lab)["source_check"] == ("CHECKED" if has_notes else "SKIPPED")
    assert not notes(lab)


@pytest.mark.parametrize("reboots", [False, pytest.param(True, marks=slow)])
def test_a_domain_starts_at_its_destination_while_the_commit_waits_for_that_check(lab, reboots):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("handed over")
    fleet.is_writing = False
    lab.command("strike", "kill-libvirtd", SOURCE)  # without which the next daemon makes no check
    fleet.restart([SOURCE])
    released.set()
    wait_for(lambda: fleet.copy(DESTINATION, "db").state == "running")
    fleet.change(DESTINATION)
    if reboots:
        run = lab.layout.host(DESTINATION).libvirt_run
        wait_for(lambda: list(run.glob("libvirt/gangway.may-start-*")))
        fleet.cut_power(DESTINATION, confirm=False)
        lab.command("undo", "power-loss")
        fleet.wait_for_libvirtd(DESTINATION)
    else:
        fleet.domain(DESTINATION, "db").destroy()

    def starts():
        with contextlib.suppress(libvirt.libvirtError):
            return fleet.domain(DESTINATION, "db").create() == 0

    wait_for(starts)
    assert move_files(lab) == {SOURCE, DESTINATION}
    fleet.change(DESTINATION)
    started = fleet.domain(DESTINATION, "db").ID()
    bring_back(fleet)
    drain.wait(300)
    wait_for(lambda: not move_files(lab))
    assert fleet.domain(DESTINATION, "db").ID() == started
    assert last_move(lab)["outcome"] == "COMMITTED"
    assert fleet.assert_whole_on_one_host() == DESTINATION


def test_a_domain_that_stops_while_the_commit_waits_for_that_check_is_listed_as_stopped(lab):
    fleet = RunningFleet(lab)
    _, released = fleet.drain_until("handed over")
    fleet.is_writing = False
    lab.command("strike", "kill-libvirtd", SOURCE)  # without which the next daemon makes no check
    fleet.restart([SOURCE])
    released.set()

    def is_listed_as(state):
        listed = json.loads(lab.gangway("vm", "list", "--json").stdout)
        return [(vm["host"], vm["state"]) for vm in listed] == [(DESTINATION, state)]

    run = lab.layout.host(DESTINATION).libvirt_run
    wait_for(lambda: list(run.glob("libvirt/gangway.may-start-*")))
    fleet.domain(DESTINATION, "db").destroy()
    wait_for(lambda: is_listed_as("stopped"))
    fleet.domain(DESTINATION, "db").create()
    wait_for(lambda: is_listed_as("running"))
    assert move_files(lab) == {SOURCE, DESTINATION}

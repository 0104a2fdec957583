"""A running domain's QEMU, its libvirtd or its drain is ended while its local disks move."""

import contextlib
import os
import signal

import libvirt
import pytest
from harness import needs_root, wait_for
from local_files import DESTINATION, SOURCE
from running_disks import SIZE, STEPS, RunningFleet
from test_local_disk_faults import bring_back

pytestmark = [needs_root, pytest.mark.long, pytest.mark.slow]


def qemu_of(fleet, host):
    """The one that has that host's overlay open, under any of its names."""
    image = next(fleet.images(host).glob("*db.qcow2*")).stat()
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if not os.readlink(f"/proc/{process}/exe").split("/")[-1].startswith("qemu-system"):
                continue
            for link in os.scandir(f"/proc/{process}/fd"):
                if os.path.samestat(os.stat(link.path), image):
                    return int(process)
    raise AssertionError("no QEMU")


@pytest.mark.parametrize("host", [SOURCE, DESTINATION])
@pytest.mark.parametrize("step", ["pausing", "last round", "handed over", "resuming"])
def test_a_qemu_that_dies_loses_no_write(lab, step, host):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step)
    with fleet.lock:
        os.kill(qemu_of(fleet, host), signal.SIGKILL)
    released.set()
    drain.wait(100)
    fleet.assert_whole_on_one_host()


@pytest.mark.parametrize("daemon", ["lives", "dies"])
def test_a_guest_that_has_written_and_died_before_the_commit_keeps_its_new_disks(lab, daemon):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("resuming")
    if daemon == "dies":
        fleet.cut_power(DESTINATION, "kill", confirm=False)
    fleet.domain(DESTINATION, "db").resume()  # as the daemon's own call would have
    fleet.change(DESTINATION)
    os.kill(qemu_of(fleet, DESTINATION), signal.SIGKILL)
    wait_for(lambda: not fleet.domain(DESTINATION, "db").isActive())
    released.set()
    bring_back(fleet)
    drain.wait(100)
    assert fleet.assert_whole_on_one_host() == DESTINATION


@pytest.mark.parametrize("step", ["round", "last round", "handed over"])
def test_a_drain_that_is_cancelled_loses_no_write(lab, step):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step)
    lab.gangway("drains", "cancel")
    released.set()
    drain.wait(100)
    fleet.assert_whole_on_one_host()


def test_a_domain_that_is_started_anew_in_the_copy_loses_no_write(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("round")
    with fleet.lock:
        fleet.domain(SOURCE, "db").destroy()
        with contextlib.suppress(libvirt.libvirtError):
            fleet.domain(SOURCE, "db").create()
            fleet.change(SOURCE)
    released.set()
    drain.wait(100)
    fleet.assert_whole_on_one_host()


def test_a_guest_whose_move_fails_does_not_write_to_a_file_that_has_taken_its_disk_s_name(lab):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("last round", max_pause="5s")
    lab.command("strike", "pause", DESTINATION)
    released.set()
    wait_for(lambda: fleet.hidden(SOURCE, "data.raw.moving"))
    strange = fleet.raw("db/data.raw", SIZE, seed="strange")
    content = strange.read_bytes()
    runs = lambda: fleet.copy(SOURCE, "db").state == "running"
    wait_for(lambda: runs() or "another file has been put" in fleet.log(SOURCE), 30)
    fleet.change(SOURCE, only_if_running=True)
    lab.command("undo")
    assert strange.read_bytes() == content
    strange.unlink()
    drain.wait(100)
    fleet.assert_whole_on_one_host()


@pytest.mark.parametrize("host", [SOURCE, DESTINATION])
@pytest.mark.parametrize("step", ["round", "last round", "resuming"])
def test_a_libvirtd_that_dies_loses_no_write(lab, step, host):
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until(step)
    with fleet.lock:
        fleet.is_writing = False
        lab.command("strike", "kill-libvirtd", host)
    released.set()
    lab.command("undo", "kill-libvirtd")
    fleet.wait_for_libvirtd(host)
    fleet.restart([host])  # without the relay, which has lost its libvirtd
    drain.wait(100)
    fleet.assert_whole_on_one_host()


def test_what_a_dead_daemon_leaves_in_qemu_does_not_keep_the_guest(lab, monkeypatch):
    monkeypatch.setitem(STEPS, "marking", (SOURCE, b"block-dirty-bitmap-merge"))
    fleet = RunningFleet(lab)
    drain, released = fleet.drain_until("marking")
    with fleet.lock:
        fleet.cut_power(SOURCE, "kill", confirm=False)
    released.set()
    fleet.holds.clear()
    assert "gangway-empty" in str(fleet.monitor(SOURCE, "query-named-block-nodes"))
    bring_back(fleet)
    assert drain.wait(100) == 0
    assert fleet.assert_whole_on_one_host() == DESTINATION

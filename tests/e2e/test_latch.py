"""What keeps a source's copy paused must hold, and must let go again."""

import contextlib
import os
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

import libvirt
import pytest
from domains import Fleet, disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from libvirt_relay import CONFIRM, LIST, LOOK_UP, relay_calls
from test_domain_arrivals import (
    SOURCE,
    boots,
    drain_held,
    handed_over,
    moves,
    start,
)
from test_held_copies import (
    RUNNING,
    kill_daemon_after_finish,
    resumes_on,
    root_arrived,
    try_to_resume,
    with_disk,
)
from test_wrong_store import CONTROL, await_marks, disputing, status
from virt import MOVES, libvirtd_of, qemu_processes

pytestmark = [needs_root, pytest.mark.long]


def has_latch(qemu):
    for link in Path(f"/proc/{qemu}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link).startswith("pipe:") and link.lstat().st_mode & 0o600 == 0o600:
                return True
    return False


def test_a_domain_whose_latch_is_refused_stays_and_runs(lab):
    fleet = Fleet(lab)
    relay_calls(lab, fleet, SOURCE, lambda _, call: call.replace(b"dump-guest-", b"deny-guest-"))
    start(lab, fleet, "web")
    lab.start_drain("r01")
    wait_for(lambda: "aborted: " in fleet.log(SOURCE) or "moved to" in fleet.log(SOURCE))
    assert "cannot be kept from resuming" in fleet.log(SOURCE)
    wait_for(lambda: fleet.copies("web") == {SOURCE: RUNNING})
    wait_for(
        lambda: "cannot be kept from resuming" in lab.gangway("drains", "list", "--json").stdout
    )


def test_a_latch_that_libvirtd_begins_too_late_is_not_left_behind(lab):
    fleet = Fleet(lab)
    wakes, has_closed = threading.Event(), threading.Event()

    def hang(_, call):
        if b"gangway-latch" in call and b"getfd" in call and not has_closed.is_set():
            has_closed.set()
            wakes.wait()
        return call

    relay_calls(lab, fleet, SOURCE, hang)
    start(lab, fleet, "web")
    (qemu,) = qemu_processes(lab, "web")
    breakpoints = Breakpoints(lab.layout)
    lab.start_drain("r01")
    assert has_closed.wait(120)
    before = resumes_on(lab, "web", SOURCE)
    wait_for(
        lambda: "has not answered an earlier call" in fleet.log(SOURCE)
        or "resuming: " in fleet.log(SOURCE)
    )
    breakpoints.set("web", "stopping", None)  # so that no later move closes a latch
    wakes.set()
    try:
        wait_for(lambda: resumes_on(lab, "web", SOURCE) > before)
        assert not has_latch(qemu)
    finally:
        breakpoints.release("web", "stopping", None)


def test_a_snapshot_of_the_sources_copy_does_not_keep_it_paused(lab):
    fleet = Fleet(lab)
    with_disk(lab, fleet, "db")
    with root_arrived(lab, "db") as (_, qemu, _):
        before = resumes_on(lab, "db", SOURCE)
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    fleet.end_holder(SOURCE, "db")
    domain = fleet.domain(SOURCE, "db")
    for name in ("first", "second"):
        xml = f"<domainsnapshot><name>{name}</name></domainsnapshot>"
        domain.snapshotCreateXML(xml, libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY)
    lab.command("undo", "kill")
    wait_for(lambda: resumes_on(lab, "db", SOURCE) > before)
    assert domain.snapshotCurrent().getName() == "second"
    assert domain.snapshotCurrent().getParent().getName() == "first"
    assert boots(lab, "db") == 1


def test_a_copy_whose_record_is_lost_is_left_to_the_administrator(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    await_marks(lab)
    drain, qemu, destination = handed_over(lab, "web")
    wait_for(lambda: "moved to" in fleet.log(SOURCE))
    drain.kill()
    # The real store must not hear that r02 is off, and the new one must not hear of the domain.
    for target in [*CONTROL, "r02"]:
        lab.command("strike", "power-loss", target)
    for name in CONTROL:
        shutil.rmtree(Path(lab.hosts()[name]["data_dir"], "store"))
    for name in CONTROL:
        lab.command("undo", "power-loss", name)
    wait_for(lambda: SOURCE in disputing(lab))
    lab.gangway("store", "accept", status(lab)["store_id"])
    wait_for(lambda: "leaving it as it is" in fleet.log(SOURCE))
    assert fleet.domain(SOURCE, "web").state()[0] == libvirt.VIR_DOMAIN_PAUSED
    wait_for(lambda: "gangway vm settle web" in lab.gangway("vm", "list").stdout)
    settle = "vm", "settle", "web", "--on", SOURCE
    assert "does not know that host" in lab.gangway(*settle, status=1).stderr  # r02 may run it
    lab.gangway("store", "accept", status(lab)["store_id"], "--no-hosts-missing")
    assert "may have run on" in lab.gangway(*settle, status=1).stderr
    assert "has not run here" not in fleet.log(destination)
    lab.gangway(*settle, "--discard")
    fleet.domain(SOURCE, "web").create()  # it has run elsewhere, so that copy was stale
    wait_for(lambda: boots(lab, "web") == 2)


def test_a_quiet_stop_ends_without_the_store_though_the_daemon_restarts_in_it(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with drain_held(lab, "web", "stopping") as (drain, _, _):
        before = resumes_on(lab, "web", SOURCE)
        lab.command("strike", "pause", "store-quorum")
        lab.command("strike", "kill", SOURCE)
    lab.command("undo", "kill")
    wait_for(lambda: resumes_on(lab, "web", SOURCE) > before)
    lab.command("undo", "pause")
    assert drain.wait(300) == 0
    assert boots(lab, "web") == 1
    pause = moves(lab)[-1]["stats"]["pause"]
    assert 0 < int(pause["store_us"]) < int(pause["resumed_us"])


def test_a_spare_copy_is_not_destroyed_because_its_confirm_is_late(lab):
    fleet = Fleet(lab, user="libvirt-qemu", ownership=True)
    wakes = threading.Event()

    def hang(procedure, call):
        if procedure == CONFIRM and call.endswith(bytes(4)):  # it is not a cancellation
            wakes.wait()
        return call

    relay_calls(lab, fleet, SOURCE, hang)
    lab.layout.guests.mkdir(exist_ok=True)
    (volume := lab.layout.guests / "volume").write_bytes(bytes(1 << 20))
    fleet.start(SOURCE, "db", devices=disk(volume))
    fleet.wait_until_listed({"db": SOURCE})
    drain = lab.start_drain("r01")
    wait_for(lambda: "another migration job" in fleet.log(SOURCE))
    wakes.set()
    assert drain.wait(300) == 0
    wait_for(lambda: list(fleet.copies("db").values()) == [RUNNING])
    assert "destroying it instead" not in fleet.log(SOURCE)


@pytest.mark.parametrize("confirm_is_late", [False, True])
def test_a_source_stays_safe_while_it_looks_for_what_has_gone(lab, confirm_is_late):
    fleet = Fleet(lab, user="libvirt-qemu", ownership=True)
    wakes, has_ended, connection = threading.Event(), threading.Event(), threading.local()

    def delay(procedure, call):
        """From the copy's end on, the daemon's lists overtake each look-up beside them for 2 s."""
        if procedure == CONFIRM and call.endswith(bytes(4)):
            wakes.wait()
            has_ended.set()
        if procedure == LIST:
            late = vars(connection).setdefault("late", [])
            return (late.pop(0)[1] if late and late[0][0] < time.monotonic() else b"") + call
        if procedure == LOOK_UP and has_ended.is_set() and hasattr(connection, "late"):
            connection.late.append((time.monotonic() + 2, call))
            return b""
        return call

    relay_calls(lab, fleet, SOURCE, delay)
    lab.layout.guests.mkdir(exist_ok=True)
    (volume := lab.layout.guests / "volume").write_bytes(bytes(1 << 20))
    uuid = fleet.start(SOURCE, "db", devices=disk(volume)).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    drain = lab.start_drain("r01")
    wait_for(lambda: not confirm_is_late or "another migration job" in fleet.log(SOURCE))
    wakes.set()
    assert drain.wait(300) == 0
    note = lab.layout.host(SOURCE).libvirt / MOVES / uuid
    wait_for(lambda: lab.gangway("drains", "watch") and not note.exists())


def test_the_documented_command_releases_a_copy_without_gangway(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    (source,) = qemu_processes(lab, "web")
    with root_arrived(lab, "web") as (_, qemu, _):
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    fleet.end_holder(SOURCE, "web")
    assert "dump" in try_to_resume(fleet, SOURCE, "web")
    lab.command("strike", "kill-libvirtd", SOURCE)
    manual = (Path(__file__).parents[2] / "docs/libvirt.md").read_text()
    (command,) = re.findall("find /proc/PID/fd .*", manual)
    subprocess.run(command.replace("PID", str(source)), shell=True, timeout=120)
    lab.command("undo", "kill-libvirtd", SOURCE)
    wait_for(lambda: try_to_resume(fleet, SOURCE, "web") is None)
    wait_for(lambda: lab.log("web")[-1]["event"] == "resume")


def test_libvirtd_outlives_a_daemon_that_dies_as_it_opens_the_latch(lab):
    """The test reads the pipe, as that daemon's last deed, so QEMU ends its dump after the death."""
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    (source,), libvirtd = qemu_processes(lab, "web"), libvirtd_of(lab, SOURCE)
    with root_arrived(lab, "web") as (drain, qemu, _):
        before = resumes_on(lab, "web", SOURCE)
        lab.command("strike", "kill", SOURCE)
        processes.kill([qemu])
    read = f"find /proc/{source}/fd -lname 'pipe:*' -perm -600 -exec cat {{}} +"
    subprocess.run(read, shell=True, stdout=subprocess.DEVNULL, timeout=120)
    lab.command("undo", "kill")
    wait_for(lambda: resumes_on(lab, "web", SOURCE) > before or not processes.is_alive(libvirtd))
    assert processes.is_alive(libvirtd)
    assert drain.wait(300) == 0


def test_an_arrival_whose_memory_changes_before_it_has_run_goes_back(lab):
    fleet = Fleet(lab)
    with_disk(lab, fleet, "db")
    drain, qemu, destination = kill_daemon_after_finish(lab, fleet, "db")
    before = resumes_on(lab, "db", SOURCE)
    with open(f"/proc/{qemu}/mem", "r+b", buffering=0) as memory:
        memory.seek(max(processes.ram_blocks(qemu), key=len)[24 << 20])
        memory.write(b"rot")
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert "its memory changed before it had run" in fleet.log(destination)
    assert resumes_on(lab, "db", SOURCE) > before and boots(lab, "db") == 1
    assert all(line["pid"] != qemu for line in lab.log("db"))
    assert list(fleet.copies("db").values()) == [RUNNING]


def test_an_arrival_that_has_run_for_a_moment_waits_at_its_destination(lab):
    fleet = Fleet(lab)
    with_disk(lab, fleet, "db")
    drain, _, destination = kill_daemon_after_finish(lab, fleet, "db")
    before, arrived = resumes_on(lab, "db", SOURCE), fleet.domain(destination, "db")
    arrived.resume()
    arrived.suspend()
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    assert fleet.copy(destination, "db").state == "paused"
    arrived.resume()
    wait_for(lambda: fleet.copies("db") == {destination: RUNNING})
    assert resumes_on(lab, "db", SOURCE) == before and boots(lab, "db") == 1

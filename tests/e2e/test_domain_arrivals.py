"""From a domain's handover until it runs, and is defined, at its destination."""

import contextlib
import fcntl
import json
import os
import signal
import struct
import subprocess
import threading
import time

import libvirt
import pytest
from domains import Fleet, disk
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import needs_root, wait_for
from libvirt_relay import FINISH, PREPARE, relay_calls, start_relay
from virt import (
    has_no_job,
    Copy,
    has_loaded,
    holders,
    incoming_qemus_held,
    is_held_on,
    libvirtd_of,
    qemu_processes,
)

pytestmark = [needs_root, pytest.mark.long]

SOURCE = "r01-h01"


def start(lab, fleet, name, **options):
    """With a spec, the lab's probe in QEMU logs the domain's runs, and heeds breakpoints."""
    lab.layout.guests.mkdir(exist_ok=True)
    vms, log = {"name": name, "memory": 32 << 20}, str(lab.layout.guest_log(name))
    spec = {"seed": 1, "name": name, "number": 1, "vms": vms, "log": log}
    lab.layout.guest_spec(name).write_text(json.dumps(spec))
    domain = fleet.start(SOURCE, name, **options)
    wait_for(lambda: fleet.running().get(name) == SOURCE)
    return domain


@contextlib.contextmanager
def drain_held(lab, name, moment, *options):
    """Yields the drain, and the destination's QEMU and name."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, moment, None)
    try:
        drain = lab.start_drain("r01", *options)
        wait_for(lambda: breakpoints.caught_on(name, moment))
        yield drain, *next(each for each in qemu_processes(lab, name).items() if each[1] != SOURCE)
    finally:
        breakpoints.release(name, moment, None)


def handed_over(lab, name):
    """Returns as drain_held(). The domain runs at its destination, whose daemon is dead. So the move
    cannot commit until `undo kill`."""
    with drain_held(lab, name, "resumed") as (drain, qemu, destination):
        lab.command("strike", "kill", destination)
    return drain, qemu, destination


def assert_is_shut_off_and_starts(fleet, name):
    """The source's paused copy knows nothing of what the domain wrote, so it must not run again."""
    host = fleet.wait_until_at_rest(name, Copy("shut off", True, False))
    assert boots(fleet.lab, name) == 1 and not qemu_processes(fleet.lab, name)
    assert fleet.lab.log(name)[-1]["host"] != SOURCE
    fleet.domain(host, name).create()
    wait_for(lambda: boots(fleet.lab, name) == 2)
    return host


def boots(lab, name):
    return sum(line["event"] == "start" for line in lab.log(name))


def moves(lab):
    """Of the newest drain, which has ended."""
    return json.loads((lab.layout.drain_reports / f"{len(lab._drains) - 1}.json").read_text())[
        "moves"
    ]


def felt_us(lab, name):
    """All of its pauses together, by its own log."""
    signs = {"pause": -1, "resume": 1}
    lines = [line for line in lab.log(name) if line["event"] in signs]
    lines = lines[[line["event"] for line in lines].index("pause") :]
    return sum(signs[line["event"]] * line["monotonic_ns"] for line in lines) / 1000


def keep_writers_out(file):
    """As QEMU does for a disk that it writes to: byte 201 says that it shares no writing."""
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 201, 1, 0))


def test_a_domain_that_its_destination_cannot_resume_runs_on_at_its_source(lab):
    fleet = Fleet(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    volume = lab.layout.guests / "volume"
    volume.write_bytes(bytes(1 << 20))
    start(lab, fleet, "db", devices=disk(volume))
    with open(volume) as holder:
        with drain_held(lab, "db", "paused") as (drain, _, destination):
            keep_writers_out(holder)
        wait_for(lambda: "it goes back to its source" in fleet.log(destination))
    assert drain.wait(300) == 0
    assert boots(lab, "db") == 1
    assert [move for move in moves(lab) if "could not run it" in move["reason"]]
    assert list(fleet.copies("db").values()) == [Copy("running", True, False)]


def test_a_drain_gives_up_on_a_domain_whose_handovers_are_all_undone(lab):
    fleet, breakpoints = Fleet(lab), Breakpoints(lab.layout)
    lab.layout.guests.mkdir(exist_ok=True)
    (volume := lab.layout.guests / "volume").write_bytes(bytes(1 << 20))
    start(lab, fleet, "db", devices=disk(volume))
    undone = lambda: sum(fleet.log(host).count("it goes back to its source") for host in fleet.uris)
    breakpoints.set("db", "paused", None)
    drain, deadline = lab.start_drain("r01"), time.monotonic() + 220
    has_ended = lambda: drain.poll() is not None
    while wait_for(lambda: has_ended() or breakpoints.caught_on("db", "paused")):
        assert time.monotonic() < deadline
        if has_ended():
            break
        before = undone()
        with open(volume) as holder:
            keep_writers_out(holder)
            breakpoints.release("db", "paused", None)
            wait_for(lambda: undone() > before)
            breakpoints.set("db", "paused", None)
    breakpoints.release("db", "paused", None)
    assert drain.returncode == 3 and undone() > 1
    assert fleet.wait_until_at_rest("db", Copy("running", True, False)) == SOURCE
    assert boots(lab, "db") == 1


def test_a_domain_that_is_restored_paused_is_not_taken_for_an_arrival(lab):
    """libvirt gives "migrating" as the reason for its pause."""
    fleet = Fleet(lab)
    domain = fleet.start(SOURCE, "saved")
    domain.suspend()
    domain.managedSave()
    fleet.wait_until_listed({})
    domain.create()
    fleet.wait_until_listed({"saved": SOURCE})


def test_a_domain_that_never_ran_goes_back_though_its_destinations_daemon_died(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with drain_held(lab, "web", "paused") as (drain, qemu, destination):
        processes.freeze([qemu])
    wait_for(lambda: is_held_on(lab, destination))
    lab.command("strike", "pause", "store-quorum")
    processes.send([qemu], signal.SIGCONT)
    wait_for(lambda: has_loaded(qemu))
    # Until the ledger has decided, libvirt must not end its job, and so open the disks.
    time.sleep(0.5)
    with pytest.raises(libvirt.libvirtError):
        fleet.domain(destination, "web").jobInfo()
    processes.freeze([libvirtd_of(lab, destination)])
    lab.command("undo", "pause")

    # On a very slow machine the move may be aborted first. The guest must run on all the same.
    wait_for(lambda: lab.vms()["web"]["host"] != SOURCE or lab.log("web")[-1]["event"] == "resume")
    lab.command("strike", "kill", destination)
    processes.kill([qemu])
    os.kill(libvirtd_of(lab, destination), signal.SIGCONT)
    is_arriving = lambda: lab.vms()["web"]["state"] == "arriving"
    wait_for(lambda: is_arriving() or lab.log("web")[-1]["event"] == "resume")
    was_arriving = is_arriving()
    lab.command("undo", "kill")

    assert drain.wait(300) == 0
    assert boots(lab, "web") == 1
    assert list(fleet.copies("web").values()) == [Copy("running", True, False)]
    longest = max(int(move.get("stats", {}).get("pause_us", 0)) for move in moves(lab))
    assert longest > 3e6 or not was_arriving


def test_a_domain_that_dies_as_it_resumes_is_reported_and_can_be_started(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with drain_held(lab, "web", "resumed") as (drain, qemu, destination):
        processes.kill([qemu])
    drain.wait(300)
    host = assert_is_shut_off_and_starts(fleet, "web")
    assert any("virsh start" in e["text"] and host in e["text"] for e in lab.events("web"))


def suspend_in_a_migration(fleet, host, name):
    """The migration gets no further than Begin, and its client goes away."""
    prepares, over = threading.Event(), threading.Event()

    def hold_prepare(procedure, message):
        if procedure == PREPARE:
            prepares.set()
            over.wait()
            return b""
        return message

    (other,) = set(fleet.uris) - {SOURCE, host}
    uri = start_relay(fleet.lab, fleet, other, hold_prepare, "virsh-relay")
    virsh = subprocess.Popen(["virsh", "-c", fleet.uris[host], "migrate", "--live", name, uri])
    wait_for(prepares.is_set)
    domain = fleet.domain(host, name)
    domain.suspend()
    virsh.kill()
    virsh.wait()
    over.set()
    wait_for(lambda: has_no_job(domain))
    assert domain.state() == [libvirt.VIR_DOMAIN_PAUSED, libvirt.VIR_DOMAIN_PAUSED_MIGRATION]


def assert_never_ran_twice(lab, name):
    """Each QEMU logs when it starts and stops running the guest."""
    running = set()
    for line in sorted(lab.log(name), key=lambda line: line["monotonic_ns"]):
        (running.discard if line["event"] == "pause" else running.add)(line["pid"])
        assert len(running) <= 1


@pytest.mark.parametrize(
    "qemu_dies", ["before Finish", "in Finish", "after Finish", "after a run", "after a copy"]
)
def test_a_domain_whose_daemon_and_qemu_die_goes_back_unless_it_may_have_run(lab, qemu_dies):
    """libvirt ends Finish without the daemon, and others may resume the domain from then on."""
    fleet = Fleet(lab)
    reached, struck = threading.Event(), threading.Event()

    def hold_finish(procedure, message):
        if procedure == FINISH:
            reached.set()
            struck.wait()
        return message

    for host in set(fleet.uris) - {SOURCE}:
        relay_calls(lab, fleet, host, hold_finish)
    start(lab, fleet, "web")
    drain = lab.start_drain("r01")
    wait_for(reached.is_set)
    qemu, host = next(each for each in qemu_processes(lab, "web").items() if each[1] != SOURCE)
    lab.command("strike", "kill", host)
    may_have_run = qemu_dies.startswith("after a ")
    if qemu_dies.startswith("after"):
        struck.set()
        wait_for(lambda: has_no_job(fleet.domain(host, "web")))
    if qemu_dies == "after a run":  # which leaves the same last record as the first case
        fleet.domain(host, "web").resume()
        suspend_in_a_migration(fleet, host, "web")
    if qemu_dies == "after a copy":  # as by a migration whose client died before Confirm
        fleet.domain(host, "web").coreDump("/run/copy")
    if qemu_dies == "in Finish":  # which needs QEMU's answers
        os.kill(qemu, signal.SIGSTOP)
        struck.set()
        record = lab.layout.host(host).libvirt_run / "libvirt/qemu/web.xml"
        wait_for(lambda: "phase='finish3'" in record.read_text())
    processes.kill([qemu])
    wait_for(lambda: fleet.copy(host, "web").state == "shut off")
    struck.set()
    lab.command("undo", "kill")
    status = drain.wait(300)
    if not may_have_run:
        assert status == 0
        fleet.wait_until_at_rest("web", Copy("running", True, False))
        assert boots(lab, "web") == len(qemu_processes(lab, "web")) == 1
        assert qemu not in {line["pid"] for line in lab.log("web")}
        return assert_never_ran_twice(lab, "web")
    assert fleet.wait_until_at_rest("web", Copy("shut off", True, False)) == host
    assert not qemu_processes(lab, "web")
    assert_never_ran_twice(lab, "web")
    assert lab.log("web")[-1]["event"] == "pause"
    assert (lab.log("web")[-1]["pid"] == qemu) == (qemu_dies == "after a run")
    wait_for(
        lambda: any("virsh start" in e["text"] and host in e["text"] for e in lab.events("web"))
    )
    fleet.domain(host, "web").create()
    wait_for(lambda: boots(lab, "web") == 2)


def test_nobody_can_resume_the_sources_copy_after_a_restart(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    drain, qemu, destination = handed_over(lab, "web")

    def job():
        with contextlib.suppress(libvirt.libvirtError):
            return libvirt.open(fleet.uris[SOURCE]).lookupByName("web").jobInfo()[0]

    lab.command("strike", "pause", "store-quorum")
    for fault in ("kill-libvirtd", "kill"):
        lab.command("strike", fault, SOURCE)
        if fault == "kill":
            fleet.end_holder(SOURCE, "web")
        wait_for(lambda: not job())
        former = holders(lab)
        lab.command("undo", fault, SOURCE)
        wait_for(job)  # while it lasts, libvirt refuses `virsh resume`
        wait_for(lambda: holders(lab) - former)  # which is started just after the job
    lab.command("undo", "pause")
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    wait_for(lambda: list(qemu_processes(lab, "web")) == [qemu])


def test_a_disk_that_is_added_for_the_next_boot_keeps_the_domain_at_its_source(lab):
    fleet = Fleet(lab)
    domain = start(lab, fleet, "web", autostart=True)
    local = lab.layout.host(SOURCE).libvirt / "lib/extra.img"
    local.write_bytes(bytes(1 << 20))
    with incoming_qemus_held(lab) as is_held:
        drain = lab.start_drain("r01")
        wait_for(is_held)
        domain.attachDeviceFlags(disk("/var/lib/extra.img"), libvirt.VIR_DOMAIN_AFFECT_CONFIG)
    assert drain.wait(300) == 3
    wait_for(lambda: fleet.copies("web") == {SOURCE: Copy("running", True, True)})


def test_the_reported_pause_is_what_the_guest_felt_even_if_its_source_hears_late(lab):
    fleet = Fleet(lab)
    start(lab, fleet, "web")
    with drain_held(lab, "web", "committed") as (drain, _, _):
        lab.command("strike", "pause", SOURCE)
    time.sleep(3)  # the length of the fault
    lab.command("undo")
    assert drain.wait(300) == 0
    (move,) = json.loads(lab.gangway("drains", "report", "--json").stdout)["moves"]
    assert int(move["known_pause_us"]) == pytest.approx(felt_us(lab, "web"), abs=1e6)


def test_the_reported_pause_is_what_the_guest_felt_even_if_libvirtd_answers_late(lab):
    start(lab, Fleet(lab, (1, 1)), "web")
    with drain_held(lab, "web", "resumed") as (drain, _, destination):
        processes.freeze([libvirtd := libvirtd_of(lab, destination)])
    let_go_ns = time.monotonic_ns()  # its log has the resume before that
    time.sleep(6)  # the length of the fault
    os.kill(libvirtd, signal.SIGCONT)
    assert drain.wait(300) == 0
    (move,) = moves(lab)
    resumed = next(line for line in lab.log("web") if line.get("loaded"))
    felt = felt_us(lab, "web") + (let_go_ns - resumed["monotonic_ns"]) / 1000
    assert 0 < int(move["known_pause_us"]) < felt + 4e6


def test_a_pause_whose_end_no_daemon_saw_is_reported_as_a_lower_bound(lab):
    start(lab, Fleet(lab), "web")
    drain, _, _ = handed_over(lab, "web")
    time.sleep(2)  # the length of the fault
    lab.command("undo", "kill")
    assert drain.wait(300) == 0
    (move,) = moves(lab)
    assert move["pause_end_unseen"] and 0 < int(move["held_us"]) < felt_us(lab, "web")
    assert "1 pause may have been longer" in lab.gangway("drains", "report").stdout

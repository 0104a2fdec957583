"""A domain's move meets a host that is slow, or a part that hangs until the drain has ended."""

import contextlib
import json
import os
import signal

import pytest
from gangway_lab import processes
from gangway_lab.layout import read_lines
from harness import needs_root, wait_for
from test_libvirt_faults import GUEST, SOURCE, Move
from virt import Observer, cluster, incoming_qemus_held, libvirtd_of, linux

pytestmark = [needs_root, pytest.mark.long]
# The 2 minutes without progress, the 90 s that ending may take, and a first attempt.
SECONDS_TO_END = 300


def listed_drain(lab):
    return json.loads(lab.gangway("drains", "list", "--json").stdout)[0]


def outcomes(report):
    return {(move["id"], move["outcome"]) for move in json.loads(report)["moves"]}


def assert_unharmed(lab, observer):
    observer.assert_never_ran_twice()
    observer.assert_never_changed()
    assert observer.boots() == 1
    report = lab.audit()
    assert read_lines(lab.layout.guest_side_log(GUEST))[-1]["connection_kept"]
    return report


def test_a_move_is_redirected_and_leaves_nothing_at_its_first_destination(lab):
    """A low cap keeps the move open for as long as the test needs."""
    lab.up(cluster(linux("memory", own_disk=True, autostart=True), hosts=(1, 3)))
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer, "--cap", "2Mbps")
        with move.copying():
            _, first = move.qemu("destination")
            lab.command("strike", "slow-disk", first, "--rate", "20kB/s")
            wait_for(lambda: listed_drain(lab)["moves"]["redirected"] > 0)
        lab.command("undo", "slow-disk")
        lab.gangway("drains", "set-cap", "400Mbps")
        assert move.drain.wait(300) == 0
        host, _ = observer.wait_until_in_one_place(autostart=True)
        observer.wait_for_work()
    assert host not in (SOURCE, first)
    report = assert_unharmed(lab, observer)
    assert (report["moves"]["aborted"], report["pages"]["resent"]) == (0, 0)


@contextlib.contextmanager
def stalled(lab, move, phase, part, end):
    if phase == "starting":
        with incoming_qemus_held(lab):
            for script in lab.layout.hosts.glob("*/libvirt/etc/lab-incoming"):
                script.write_text("exit 1" if part == "fails" else script.read_text())
            move.drain = lab.start_drain("r01")
            yield
        return
    with getattr(move, phase)():
        pid, host = move.qemu(end)
        hosts = [host] if end == "source" else ["r02-h01", "r02-h02"]
        hung = [pid] if part == "qemu" else [libvirtd_of(lab, each) for each in hosts]
        processes.freeze(hung)
    try:
        yield
    finally:
        processes.send(hung, signal.SIGCONT)


@pytest.mark.parametrize(
    "phase, part, end",
    [("starting", how, "destination") for how in ("hangs", "fails")]
    + [
        (phase, part, end)
        for phase in ("copying", "paused", "decided")
        for part in ("libvirtd", "qemu")
        for end in ("source", "destination")
    ],
)
def test_every_drain_ends(lab, monkeypatch, phase, part, end):
    has_guest = (end == "destination") == (phase == "decided")
    if has_guest and (part == "qemu" or phase == "paused"):  # the fault itself keeps it stopped
        monkeypatch.setenv("GANGWAY_LAB_ECHO_SECONDS", str(2 * SECONDS_TO_END))
    lab.up(cluster(linux("memory", autostart=True), cap="80Mbps"))
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with stalled(lab, move, phase, part, end):
            status = move.drain.wait(SECONDS_TO_END)
        host, _ = observer.wait_until_in_one_place(autostart=True)
        assert status == 3 or (status == 0 and host != SOURCE)
        if part == "fails":
            assert "starting its new instance" in listed_drain(lab)["refusals"][0]["reason"]
        observer.wait_for_work()
        lab.drain("r01")
        # A move that was handed over may have been committed after its drain had given up.
        first = listed_drain(lab)
        status = 0 if first["safe_to_switch_off"] else 3
        report = lab.gangway("drains", "report", first["id"], "--json", status=status).stdout
        saved = lab.layout.drain_reports / "0.json"
        assert outcomes(saved.read_text()) <= outcomes(report)  # what it did say stays true
        saved.write_text(report)
        assert observer.wait_until_in_one_place(autostart=True)[0] != SOURCE
    assert_unharmed(lab, observer)


test_every_drain_ends.__test__ = "GANGWAY_ALL" in os.environ  # each case takes minutes

"""Each fault in each phase of a domain's move, judged from libvirt and the guest alone.

`make test` runs one case, `make test-long` a few more, and tests/libvirt/all-faults runs them all.
"""

import contextlib
import itertools
import os
import re
import signal
import time

import libvirt
import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.events import Events
from gangway_lab.layout import read_lines
from harness import needs_root, wait_for
from test_domain_settling import advice_in
from virt import (
    FENCED,
    Observer,
    cluster,
    has_loaded,
    incoming_qemus_held,
    is_held_on,
    libvirtd_of,
    linux,
    move_files,
    qemu_processes,
    starts_on,
)

pytestmark = needs_root

GUEST, SOURCE = "linux-0001", "r01-h01"
# In their order. From "decided" on, the destination has been told to run the guest.
PHASES = (
    "preparing copying quiet paused loading deciding decided resumed committing settling".split()
)
# How many seconds each lasts. Those that silence a host outlast the timeout for its failure.
FAULTS = {"kill": 2, "kill-libvirtd": 2, "kill-qemu": 0, "partition": 8, "power-loss": 8}
ENDS = ("source", "destination")
DISKS = ("own-disk", "no-disk")  # QEMU's lock on a disk can hide a second copy, or block a resume
SAMPLE = [
    pytest.param("copying", "kill-qemu", "destination", "no-disk", marks=pytest.mark.long),
    pytest.param("paused", "kill", "source", "own-disk", marks=pytest.mark.long),
    pytest.param("loading", "kill-libvirtd", "source", "no-disk", marks=pytest.mark.long),
    ("deciding", "kill", "destination", "own-disk"),
    pytest.param("deciding", "partition", "source", "no-disk", marks=pytest.mark.long),
    pytest.param("resumed", "power-loss", "source", "no-disk", marks=pytest.mark.long),
]
ALL = [
    case
    for case in itertools.product(PHASES, FAULTS, ENDS, DISKS)
    if case[:3] != ("settling", "kill-qemu", "source")  # it has none by then
]


def cases(sample, everything):
    """For a test that `make test` does not run."""
    if "GANGWAY_ALL" in os.environ:
        return list(everything)
    return [pytest.param(*case, marks=pytest.mark.long) for case in sample]


class Move:
    """Each method is a context in which the move stands in that phase, or is passing through it."""

    def __init__(self, lab, observer, *options):
        self._lab, self._observer, self._options = lab, observer, options
        self._breakpoints = Breakpoints(lab.layout)
        self.drain = None

    def _start(self):
        self.drain = self._lab.start_drain("r01", *self._options)

    def qemu(self, end):
        """Its pid and host."""
        found = qemu_processes(self._lab, GUEST).items()
        return next((each for each in found if (each[1] == SOURCE) == (end == "source")), None)

    @contextlib.contextmanager
    def _at_gate(self, moment):
        self._breakpoints.set(GUEST, moment, None)
        try:
            self._start()
            wait_for(lambda: self._breakpoints.caught_on(GUEST, moment))
            yield
        finally:
            self._breakpoints.release(GUEST, moment, None)

    @contextlib.contextmanager
    def preparing(self):
        """The destination's QEMU has been started, and does not answer libvirt yet."""
        with incoming_qemus_held(self._lab) as is_held:
            self._start()
            wait_for(is_held)
            yield

    @contextlib.contextmanager
    def copying(self):
        self._breakpoints.set(GUEST, "paused", None)  # so a late fault cannot miss the move
        try:
            self._start()
            logs = [self._lab.layout.host(host).arrivals for host in self._observer.hosts.uris]
            wait_for(lambda: any(log.exists() and log.stat().st_size for log in logs))
            others = set(self._observer.hosts.uris) - {SOURCE}
            wait_for(lambda: others & move_files(self._lab))  # pages come before its QEMU does
            yield
        finally:
            self._breakpoints.release(GUEST, "paused", None)

    def quiet(self):
        """The guest's processors have stopped for the first time."""
        return self._at_gate("stopping")

    def paused(self):
        """The guest has stopped for good, and QEMU has not yet saved its devices."""
        return self._at_gate("paused")

    @contextlib.contextmanager
    def loading(self):
        """The source's QEMU has sent everything, and the destination's has not loaded it."""
        with self.paused():
            pid, host = self.qemu("destination")
            processes.freeze([pid])
        try:
            # The destination notes its hold once it has the root and the device state.
            wait_for(lambda: is_held_on(self._lab, host))
            yield
        finally:
            processes.send([pid], signal.SIGCONT)

    @contextlib.contextmanager
    def deciding(self):
        """Both copies are whole and paused, and the store cannot record the decision."""
        # Not earlier: without a store, leaders soon stop granting, and the root could not cross.
        with self.loading():
            self._lab.command("strike", "pause", "store-quorum")
        try:
            pid, _ = self.qemu("destination")
            wait_for(lambda: has_loaded(pid))
            time.sleep(0.5)
            yield
        finally:
            self._lab.command("undo", "pause")

    def decided(self):
        """The destination's QEMU has been told to run, and has not yet."""
        return self._at_gate("committed")

    def resumed(self):
        """The destination's QEMU has begun to run, and has not yet told libvirt."""
        return self._at_gate("resumed")

    @contextlib.contextmanager
    def committing(self):
        """The guest runs at the destination, and the source still has its paused copy."""
        with self.resumed():
            self._lab.command("strike", "pause", "store-quorum")
        try:
            time.sleep(0.2)
            yield
        finally:
            self._lab.command("undo", "pause")

    @contextlib.contextmanager
    def settling(self):
        """The source's copy has ended, and each step of either host takes a second."""
        with self.resumed():
            source, _ = self.qemu("source")
            for rack in ("r01", "r02"):
                self._lab.command("strike", "slow-disk", rack)
        try:
            wait_for(lambda: not processes.is_alive(source))
            yield
        finally:
            self._lab.command("undo", "slow-disk")


def up(lab, disk, **options):
    guest = linux("memory", own_disk=disk == "own-disk", autostart=True)
    document = cluster(guest, cap="80Mbps", **options)
    document["libvirt"]["system_disk"] = True
    lab.up(document)


def start_by_hand(lab, observer, host):
    Events(lab.layout.events).add("virsh-start", guest=GUEST, host=host)
    observer.hosts.domain(host, GUEST).create()


@pytest.mark.parametrize("phase, fault, end, disk", ALL if "GANGWAY_ALL" in os.environ else SAMPLE)
def test_a_domain_ends_up_in_one_place(lab, phase, fault, end, disk):
    up(lab, disk)
    # A guest whose own QEMU is killed is gone, as it would be without a move. It can be started.
    handed_over = PHASES.index(phase) >= PHASES.index("decided")
    struck_itself = (end == "destination") == handed_over
    may_stop = fault == "kill-qemu" and struck_itself
    may_reboot = fault in ("kill-qemu", "power-loss") and struck_itself
    # Once the decision is on its way, nobody can tell whether a host that is off had run the guest.
    may_reboot |= (phase, fault, end) == ("deciding", "power-loss", "destination")
    # Once that host is confirmed off, the source keeps the domain, shut off.
    may_stop |= may_reboot and end == "destination"

    libvirtd = processes.Process(libvirtd_of(lab, SOURCE))
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with getattr(move, phase)():
            pid, struck = (
                (None, SOURCE) if (phase, end) == ("settling", "source") else move.qemu(end)
            )
            if fault == "kill-qemu":
                processes.kill([pid])
            else:
                lab.command("strike", fault, struck)
        if fault != "kill-qemu":
            time.sleep(FAULTS[fault])
            lab.command("undo", fault)
        elif end == "source":
            # libvirtd 9.0 can crash of this, as it does with virsh. systemd would restart it.
            wait_for(lambda: move.drain.poll() is not None or not processes.is_alive(libvirtd), 300)
            if not processes.is_alive(libvirtd):
                assert "GANGWAY_LAB_OVERLAY" not in os.environ, "a newer libvirtd has crashed"
                lab.command("strike", "kill-libvirtd", SOURCE)
                lab.command("undo", "kill-libvirtd")
        status = move.drain.wait(300)
        if disk == "own-disk" and any(event["kind"] == "returned" for event in lab.events(GUEST)):
            refusal = lab.gangway("vm", "settle", GUEST, "--on", SOURCE, status=1).stderr
            lab.gangway(*advice_in(refusal))
        states = ("running", "shut off") if may_stop else ("running",)
        host, state = observer.wait_until_in_one_place(autostart=True, states=states)
        if (fault, host) == ("power-loss", struck):  # libvirt would have started it there
            host, state = observer.wait_until_in_one_place(autostart=True)
        boots = [line["host"] for line in lab.log(GUEST) if line["event"] == "start"]
        if state == "shut off":
            start_by_hand(lab, observer, host)
        observer.wait_for_work()

    observer.assert_never_ran_twice()
    observer.assert_never_changed()
    assert boots == [SOURCE] or (may_reboot and (fault, boots) == ("power-loss", [SOURCE, struck]))
    assert status == 0 or (status == 3 and may_reboot)
    assert status != 0 or state != "running" or host != SOURCE
    if fault != "kill-qemu" or not (may_stop or end == "source"):
        lab.audit()
        proof = read_lines(lab.layout.guest_side_log(GUEST))[-1]
        assert proof["connection_kept"] or may_reboot


@pytest.mark.parametrize(
    "phase, disk", cases([("committing", "no-disk")], itertools.product(PHASES, DISKS))
)
def test_a_domain_runs_in_one_place_after_a_blackout(lab, phase, disk):
    up(lab, disk)
    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with getattr(move, phase)():
            lab.command("strike", "power-loss", "everything")
        lab.command("undo", "power-loss")
        status = move.drain.wait(300)
        host, _ = observer.wait_until_in_one_place(autostart=True)
        observer.wait_for_work()

    observer.assert_never_ran_twice()
    observer.assert_never_changed()
    assert observer.boots() == 2
    assert status == 3 or (status == 0 and host != SOURCE)
    lab.audit()


@pytest.mark.parametrize(
    "phase, end",
    cases(
        [("copying", "source"), ("resumed", "destination")], itertools.product(PHASES[:-1], ENDS)
    ),
)
def test_a_domain_can_be_started_without_a_lost_host_which_is_fenced_if_it_returns(lab, phase, end):
    """It has no disk, whose lock would hide a second copy."""
    up(lab, "no-disk", hosts=(1, 3))

    def advice():
        texts = (event["text"] for event in lab.events(GUEST))
        return re.search(
            rf"gangway (vm settle {GUEST} --on [\w-]+|vm definition {GUEST})", " ".join(texts)
        )

    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with getattr(move, phase)():
            _, lost = move.qemu(end)
            lab.command("strike", "power-loss", lost)
        status = move.drain.wait(300)
        wait_for(lambda: move_files(lab) <= {lost})
        if set(observer.hosts.copies(GUEST)) == {lost}:
            assert status == 3
            lab.gangway("host", "confirm-off", lost)  # the lab's own may not have come yet
            command = wait_for(advice)[1].split()
            assert "settle" in command
            lab.gangway(*command)
        host, state = observer.wait_until_in_one_place(True, ("running", "shut off"), off=[lost])
        assert observer.boots() == 1
        if state == "shut off":
            handed_over = PHASES.index(phase) >= PHASES.index("decided")
            assert phase == "deciding" or (end == "destination") == handed_over
            start_by_hand(lab, observer, host)
        observer.wait_for_work()

        # It returns without its daemon, so nothing but its move file can stop libvirt.
        starts = starts_on(lab, lost, GUEST)
        lab.command("strike", "kill", lost)
        lab.command("undo", "power-loss")
        observer.hosts.wait_for_libvirtd(lost)
        if observer.hosts.copy(lost, GUEST):
            with pytest.raises(libvirt.libvirtError, match=FENCED):
                observer.hosts.domain(lost, GUEST).create()
        lab.command("undo", "kill")
        assert observer.wait_until_in_one_place(autostart=True)[0] == host
        assert starts_on(lab, lost, GUEST) == starts

    observer.assert_never_ran_twice()
    observer.assert_never_changed()
    lab.audit()

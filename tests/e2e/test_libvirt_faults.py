"""Each fault in each phase of a domain's move, judged from libvirt and the guest alone.

`make test` runs one case, `make test-long` a few more, and tests/libvirt/all-faults runs them all.
"""

import contextlib
import itertools
import os
import signal
import time

import pytest
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.layout import read_lines
from harness import needs_root, wait_for
from virt import Observer, cluster, has_loaded, incoming_qemus_held, linux, qemu_processes

pytestmark = needs_root

GUEST, SOURCE = "linux-0001", "r01-h01"
# In their order. From "decided" on, the destination has been told to run the guest.
PHASES = "preparing copying quiet paused loading deciding decided resumed syncing".split()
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
ALL = list(itertools.product(PHASES, FAULTS, ENDS, DISKS))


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
            processes.send([pid], signal.SIGSTOP)
        try:
            # The destination notes its hold once it has the root and the device state.
            wait_for(lambda: list(self._lab.layout.host(host).run_dir.glob("*/hold")))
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
    def syncing(self):
        """The guest runs at the destination, and the source still has its paused copy."""
        with self.paused():
            self._lab.command("strike", "slow-disk", "r02")
        try:
            wait_for(lambda: self._lab.log(GUEST)[-1].get("loaded"))
            time.sleep(0.2)
            yield
        finally:
            self._lab.command("undo", "slow-disk")


@pytest.mark.parametrize("phase, fault, end, disk", ALL if "GANGWAY_ALL" in os.environ else SAMPLE)
def test_a_domain_ends_up_in_one_place(lab, phase, fault, end, disk):
    lab.up(cluster(linux("memory", own_disk=disk == "own-disk", autostart=True), cap="80Mbps"))
    # A guest whose own QEMU is killed is gone, as it would be without a move. It can be started.
    handed_over = PHASES.index(phase) >= PHASES.index("decided")
    struck_itself = (end == "destination") == handed_over
    may_stop = fault == "kill-qemu" and struck_itself
    may_reboot = fault in ("kill-qemu", "power-loss") and struck_itself
    # Once the decision is on its way, nobody can tell whether a host that is off had run the guest.
    may_reboot |= (phase, fault, end) == ("deciding", "power-loss", "destination")

    with Observer(lab, GUEST) as observer:
        move = Move(lab, observer)
        with getattr(move, phase)():
            pid, host = move.qemu(end)
            if fault == "kill-qemu":
                processes.kill([pid])
            else:
                lab.command("strike", fault, host)
        if fault != "kill-qemu":
            time.sleep(FAULTS[fault])
            lab.command("undo", fault)
        status = move.drain.wait(300)
        states = ("running", "shut off") if may_stop else ("running",)
        host, state = observer.wait_until_in_one_place(autostart=True, states=states)
        if state == "running":
            observer.wait_for_work()

    observer.assert_never_ran_twice()
    observer.assert_never_changed()
    assert observer.boots() <= 1 + may_reboot
    assert status == 0 or (status == 3 and may_reboot)
    assert status != 0 or state != "running" or host != SOURCE
    if fault != "kill-qemu" or not (may_stop or end == "source"):
        lab.audit()
        proof = read_lines(lab.layout.guest_side_log(GUEST))[-1]
        assert proof["connection_kept"] or may_reboot

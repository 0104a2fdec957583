"""Strikes a scenario's faults, each at its moment, and undoes them."""

import concurrent.futures
import random
import threading
import time

from .breakpoints import Breakpoints
from .errors import LabError
from .faults import NotYet
from .layout import read_lines
from .scenario import CONTROL_HOSTS, CONTROL_ROLES, MOMENTS_IN_A_MOVE
from .targets import Targets

_POLL = 0.02


def strike_now(cluster, injector, fault, random, known=None, **details):
    hosts = Targets(cluster, injector, random, known).find(fault.target)
    return injector.strike(fault.do, fault.target, hosts, fault.limit, **details)


def _announce(fault, strike):
    print(f"lab: {fault.do} of {fault.target} ({', '.join(strike.hosts[:3])})", flush=True)
    return strike


class _Progress:
    """Where the leaving guests last ran, by their own logs."""

    def __init__(self, layout, scenario):
        self._layout = layout
        self._scenario = scenario
        self._lock = threading.Lock()
        self._sizes = dict.fromkeys((guest.name for guest in scenario.leaving()), 0)
        self._read_at = 0
        self.receivers = set()

    def remaining(self):
        with self._lock:
            if time.monotonic() > self._read_at + max(_POLL, len(self._sizes) / 10_000):
                self._read_at = time.monotonic()
                for name in list(self._sizes):
                    self._read(name)
            return list(self._sizes)

    def has_left(self, name: str) -> bool:
        """Unlike remaining(), this is never out of date."""
        with self._lock:
            if name in self._sizes:
                self._read(name)
            return name not in self._sizes

    def _read(self, name):
        log = self._layout.guest_log(name)
        size = log.stat().st_size
        if size != self._sizes[name]:
            self._sizes[name] = size
            host = read_lines(log)[-1]["host"]
            if self._scenario.rack_of(host) not in self._scenario.drained:
                del self._sizes[name]
                self.receivers.add(host)


class _OpenMove:
    """Keeps a drain from ending before a fault has struck, however late the fault's thread runs.

    One guest at a time has a breakpoint between its resume and its commit, where waiting lengthens
    no pause. It is let go only when another guest is certain to reach its own.
    """

    def __init__(self, breakpoints: Breakpoints, progress: _Progress, owner: int) -> None:
        self._breakpoints = breakpoints
        self._progress = progress
        self._owner = owner
        self._guest: str | None = None

    def keep_among(self, remaining: list[str]) -> None:
        """With no guest remaining, it lets the drain end."""
        if not remaining:
            self.release()
        if self._guest and not self._progress.has_left(self._guest):
            return
        for guest in reversed(remaining):
            if guest == self._guest:
                continue
            self._breakpoints.set(guest, "resumed", self._owner)
            if not self._progress.has_left(guest):  # it logs before it looks for a breakpoint
                self.release()
                self._guest = guest
                return
            self._breakpoints.release(guest, "resumed", self._owner)

    def release(self) -> None:
        if self._guest:
            self._breakpoints.release(self._guest, "resumed", self._owner)
        self._guest = None


class Schedule:
    """Make it just before the command is given, for it strikes the faults that come at the start.

    Each fault has a thread of its own.
    """

    def __init__(self, cluster, injector):
        self._cluster = cluster
        self._injector = injector
        self._scenario = scenario = cluster.scenario
        self._leaving = [guest.name for guest in scenario.leaving()]
        self._progress = _Progress(cluster.layout, scenario)
        self._breakpoints = Breakpoints(cluster.layout)
        self._returned = threading.Event()
        self._pool = concurrent.futures.ThreadPoolExecutor(len(scenario.faults) + 1)
        self._running = []
        self._draws = [random.Random(f"{scenario.seed} {n}") for n in range(len(scenario.faults))]
        self._held = {}  # by fault's index: the guests in whose moves it may strike
        self._open_moves = {}  # by the index of a fault at a share or a time
        cluster.take_snapshots(self._may_go_stale())
        for index, fault in enumerate(scenario.faults):
            if fault.moment in MOMENTS_IN_A_MOVE:
                self._held[index] = []
                self._hold(index, self._draws[index].sample(self._leaving, bool(self._leaving)))
            elif fault.moment not in ("start", "end"):
                self._open_moves[index] = _OpenMove(self._breakpoints, self._progress, index)
                self._open_moves[index].keep_among(self._leaving)
        self._early = {
            index: self._try(index, fault, self._strike)
            for index, fault in enumerate(scenario.faults)
            if fault.moment == "start"
        }

    def _may_go_stale(self):
        hosts = set()
        for fault in self._scenario.faults:
            if fault.do == "stale-disk":
                control = fault.target in (*CONTROL_ROLES, *CONTROL_HOSTS)
                hosts.update(CONTROL_HOSTS if control else self._scenario.hosts())
        return sorted(hosts)

    def begin(self):
        self._began = time.monotonic()
        self._launch(lambda fault: fault.moment != "end")

    def finish(self):
        """The command has returned. Strikes what is due now, and waits for all to be undone."""
        self._returned.set()
        self._launch(lambda fault: fault.moment == "end")
        for future in self._running:
            future.result()

    def _launch(self, chosen):
        for index, fault in enumerate(self._scenario.faults):
            if chosen(fault):
                self._running.append(self._pool.submit(self._run, index, fault))

    def _run(self, index, fault):
        if index in self._early:
            strike = self._early[index]
        elif index in self._held:
            strike = self._try(index, fault, self._strike_in_a_move)
        elif fault.moment == "end":
            strike = self._try(index, fault, self._strike_at_the_end)
        else:
            strike = self._try(index, fault, self._strike_when_due)
        if strike and fault.lasts is not None:
            time.sleep(fault.lasts)
            self._injector.undo(strike)

    def _try(self, index, fault, strike):
        """Returns None if the fault never struck."""
        try:
            return strike(index, fault)
        except LabError as why:
            self._cluster.events.add(
                "missed", do=fault.do, target=fault.target, index=index, why=str(why)
            )
            print(f"lab: {fault.do} of {fault.target} never struck: {why}", flush=True)
            return None

    def _strike(self, index, fault, known=None, **details):
        draw = self._draws[index]
        strike = strike_now(
            self._cluster, self._injector, fault, draw, known, index=index, **details
        )
        return _announce(fault, strike)

    def _keep_trying(self, attempt, stop):
        """`stop` waits a little, and says whether to give up after one more attempt."""
        last = False
        while True:
            try:
                return attempt()
            except NotYet:
                if last:
                    raise
            last = stop()

    def _strike_when_due(self, index, fault):
        open_move = self._open_moves[index]

        def is_due(remaining):
            if fault.share is None:
                return time.monotonic() >= self._began + fault.seconds
            return len(self._leaving) - len(remaining) >= fault.share * len(self._leaving) - 1e-9

        def attempt():
            remaining = self._progress.remaining()
            try:
                if not is_due(remaining):
                    raise NotYet("the command returned first")
                return self._strike(index, fault)
            except NotYet:
                open_move.keep_among(remaining)
                raise

        try:
            return self._keep_trying(attempt, lambda: self._returned.wait(_POLL))
        finally:
            open_move.release()

    def _strike_at_the_end(self, index, fault):
        deadline = time.monotonic() + 30  # for a role that an earlier fault has left vacant

        def attempt():
            self._progress.remaining()
            receivers = list(self._progress.receivers)
            known = dict.fromkeys(("destination", "dedup-server"), receivers)
            return self._strike(index, fault, known)

        def stop():
            time.sleep(0.2)
            return fault.target not in CONTROL_ROLES or time.monotonic() > deadline

        return self._keep_trying(attempt, stop)

    def _hold(self, index, guests):
        for guest in set(guests).difference(self._held[index]):
            self._breakpoints.set(guest, self._scenario.faults[index].moment, index)
            self._held[index].append(guest)

    def _release(self, index, guests):
        for guest in list(guests):
            self._breakpoints.release(guest, self._scenario.faults[index].moment, index)
            self._held[index].remove(guest)

    def _strike_in_a_move(self, index, fault):
        def attempt():
            held = self._held[index]
            for guest in held:
                if host := self._breakpoints.caught_on(guest, fault.moment):
                    try:
                        return self._strike(
                            index, fault, self._ends(guest, host, fault), guest=guest
                        )
                    except NotYet:
                        self._release(index, [guest])
                        break
            # The drawn guest may never get there: it can be refused, or die with its host.
            remaining = self._progress.remaining()
            if not set(held).intersection(remaining) or len(remaining) < len(self._leaving) / 10:
                self._hold(index, remaining)
            raise NotYet(f"no move was {fault.moment} while the target existed")

        try:
            return self._keep_trying(attempt, lambda: self._returned.wait(_POLL / 4))
        finally:
            self._release(index, self._held[index])

    def _ends(self, guest, host, fault):
        """The source and destination of the move in which the guest is held on that host."""
        last = read_lines(self._cluster.layout.guest_log(guest))[
            -2 if fault.moment == "resumed" else -1
        ]
        if last["event"] != "pause":
            raise NotYet("it is being restored, not moved")
        ends = {"source": [last["host"]], "destination": [host]}
        if fault.moment == "paused" and fault.target == "destination":
            try:
                vms = self._cluster.client.vms()
            except LabError as error:
                raise NotYet(str(error)) from None
            ends["destination"] = [vm.get("destination") for vm in vms if vm["name"] == guest]
        return ends

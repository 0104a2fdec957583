"""Holds one call of a source's daemon to its libvirtd, while an owner acts and a fault strikes."""

import contextlib
import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import libvirt
from harness import BIN, wait_for
from last_rounds import SOURCE, Guest
from libvirt_relay import BEGIN, BLOCK_STATS, CONFIRM, CORE_DUMP, RESUME, SUSPEND, relay_calls
from virt import has_no_job, is_held_on, move_files

DESTINATION = "r02-h01"
LIMIT = 2  # seconds, of a pause that is to be late
NAMES = {
    BEGIN: "begin",
    BLOCK_STATS: "stats",
    CONFIRM: "confirm",
    CORE_DUMP: "quiet stop",
    RESUME: "resume",
    SUSPEND: "suspend",
}


def name_of(procedure, message):
    """None for a call that only reads, of which the daemon makes many on other threads."""
    command = re.search(rb'"execute":"([-\w]+)"', message)
    return command[1].decode() if command else NAMES.get(procedure)


def is_stopping(calls):
    return calls[-1:] in (["quiet stop"], ["suspend"])


class Crossings:
    """For a fleet of one source and one destination. `leases` is as lock_manager() yields it."""

    def __init__(self, fleet, leases):
        self._fleet, self._lab, self._leases = fleet, fleet.lab, leases
        self._on_call, self._guests = lambda name: None, 0
        relay_calls(fleet.lab, fleet, SOURCE, self._relay)

    def _relay(self, procedure, message):
        if name := name_of(procedure, message):
            self._on_call(name)
        return message

    def run(self, is_wanted, owner=None, faults=(), is_late=False):
        """Moves a new guest, and holds its move at the first call for which is_wanted(calls so far).
        `owner` is "suspend" or "resume". Returns those calls, or None if none was wanted. Asserts
        that the guest ends as its owner last asked, and has its lease if it runs."""
        self._guests += 1
        guest = Guest(self._fleet, f"web{self._guests}")
        if owner == "resume":
            guest.domain.suspend()
        due = {"paused" if owner == "resume" else "running"}
        with ThreadPoolExecutor() as pool:
            with self._move_held(guest, is_wanted, is_late) as calls:
                if calls and owner:
                    command = self._give(pool, guest, owner)
                for fault in faults if calls else ():
                    self._strike(pool, guest, fault)
            if calls and owner:
                due = command.result()
        if "cancel" in faults:
            wait_for(self._has_ended_its_moves)
        # After a restart of libvirtd, nothing shows who has made a stop that was under way.
        self._check(guest, due, may_guess="libvirtd" in faults and is_stopping(calls or []))
        return calls

    @contextlib.contextmanager
    def _move_held(self, guest, is_wanted, is_late):
        calls, held, released = [], [], threading.Event()

        def on_call(name):
            calls.append(name)
            if is_late and name == "query-migrate" and calls.count(name) == 1:
                time.sleep(LIMIT)  # the first command of the pause
            if not held and is_wanted(calls):
                held.extend(calls)
                released.wait()

        self._on_call = on_call
        (self._lab.folder / "said").write_text("")
        words = ["vm", "move", guest.name, "--to", DESTINATION]
        with self._gangway(*words, "--max-pause", f"{LIMIT if is_late else 60}s") as move:
            try:
                wait_for(lambda: held or move.poll() is not None)
                self._on_call = lambda name: None
                yield held or None
            finally:
                released.set()
                self._lab.command("undo", "kill")
                move.wait(300)

    def _gangway(self, *words):
        command = [BIN / "gangway", "--config", self._lab.layout.client_config, *words]
        with open(self._lab.folder / "said", "a") as said:
            return subprocess.Popen(command, stdout=said)

    def _drain(self):
        """The id that the last `vm move` has printed."""
        said = self._lab.folder / "said"
        return wait_for(lambda: re.search(r"d-[0-9a-f]{10}", said.read_text()))[0]

    def _give(self, pool, guest, verb):
        """The result has the states in which the guest may end."""
        before, after = ("running", "paused") if verb == "suspend" else ("paused", "running")
        # libvirt hides a suspend from Gangway's own on, to the end of that job: see known-issues.md.
        is_stopped = lambda: not has_no_job(guest.domain) or guest.states().get("r01") != "running"
        may_be_lost = verb == "suspend" and is_held_on(self._lab, SOURCE) and is_stopped()

        def give():
            try:
                getattr(guest.domain, verb)()
            except libvirt.libvirtError:
                return {before} if guest.domain.connect().isAlive() else {before, after}
            return {before, after} if may_be_lost else {after}

        command = pool.submit(give)
        # A resume waits for the job, and so for the call that is held.
        wait([command], 120 if verb == "suspend" or has_no_job(guest.domain) else 0.3)
        return command

    def _strike(self, pool, guest, fault):
        if fault == "cancel":
            pool.submit(lambda: self._gangway("drains", "cancel", self._drain()).wait())
            deadline = time.monotonic() + 3  # a guest that was handed over stays there
            wait_for(lambda: "r02" not in guest.states() or time.monotonic() > deadline)
        elif fault == "kill":
            self._lab.command("strike", "kill", SOURCE)
        else:
            self._lab.command("strike", "kill-libvirtd", SOURCE)
            self._lab.command("undo", "kill-libvirtd")
            self._fleet.wait_for_libvirtd(SOURCE)

    def _has_ended_its_moves(self):
        """A cancelled drain does not wait for that, and until then the source may stop the guest."""
        ended = re.findall(r" (?:aborted:|moved to) .* move=(\w+)", self._fleet.log(SOURCE))
        command = [BIN / "gangway", "--config", self._lab.layout.client_config, "drains", "report"]
        report = subprocess.run([*command, self._drain(), "--json"], stdout=subprocess.PIPE).stdout
        return all(f"{int(move['id']):016x}" in ended for move in json.loads(report)["moves"])

    def _check(self, guest, due, may_guess):
        fleet, name = self._fleet, guest.name
        wait_for(lambda: not move_files(self._lab) and len(fleet.copies(name)) == 1)
        ((host, copy),) = fleet.copies(name).items()
        domain, leases = fleet.domain(host, name), self._leases()
        try:
            if copy.state not in due:
                has_guessed = f"suspend` it again: guest={name}\n" in fleet.log(SOURCE)
                assert may_guess and has_guessed, f"it is {copy.state} on {host}"
                wait_for(lambda: any("suspend" in each["text"] for each in self._lab.events(name)))
            assert leases == (copy.state == "running"), f"{copy.state}, with {leases} leases"
        finally:
            domain.destroy()
            domain.undefine()

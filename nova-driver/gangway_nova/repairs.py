"""Runs the repairs of records.py, and keeps Neutron and Cinder from holding an instance up for long.

An instance's orders wait for its repair. If one of those services still fails after a while, Nova's
own records are settled without it. The rest is repeated in the background, also after a restart.
"""

import json
import logging
import time

from nova import utils
from nova.compute.manager import ComputeManager

from . import threads
from .agent import persist
from .departure import logging_failure
from .notes import Notes
from .records import Mappings, Records

_PATIENCE_SECONDS = 30  # for a service to restart; half of what the caller of an order waits
_LOOK_SECONDS = 1

_log = logging.getLogger(__name__)


class Repairs:
    def __init__(self, manager: ComputeManager, notes: Notes) -> None:
        self._manager = manager
        self._notes = notes
        self._first_tries: dict[str, float] = {}  # by migration
        self._postponed: dict[str, tuple[str, str]] = {}  # by migration: its instance and status

    def resume(self) -> None:
        for instance, migration, status in map(json.loads, self._notes.all()):
            self._postpone(instance, migration, status)

    def settle(self, instance: str, migration: str, status: str, originals: Mappings) -> None:
        """Raises while the instance's orders must wait, and may be called again.

        It takes Nova's lock of the instance. Records.settle() explains the arguments.
        """
        waited = time.monotonic() - self._first_tries.setdefault(migration, time.monotonic())
        if is_overdue := waited >= _PATIENCE_SECONDS:
            with logging_failure(f"note the repair of {instance}"):  # a full disk holds no order
                self._notes.save(migration, json.dumps([instance, migration, status]))

        def settle() -> list[Exception]:
            return Records(self._manager, instance, migration).settle(status, originals, is_overdue)

        failures = utils.synchronized(instance)(settle)()
        self._first_tries.pop(migration, None)
        if failures:
            _log.error("The orders of %s no longer wait for its repair: %r", instance, failures)
            self._postpone(instance, migration, status)
        elif is_overdue or migration in self._postponed:
            self._forget(migration)

    def insist(self, instance: str, migration: str, status: str, originals: Mappings) -> None:
        """Repeats settle() until it returns."""
        what = f"settle the records of {instance}"
        persist(what, lambda: self.settle(instance, migration, status, originals))

    def wait_for(self, migration: str) -> None:
        """Returns once nothing of its repair is postponed."""
        while migration in self._postponed:
            time.sleep(_LOOK_SECONDS)

    def _postpone(self, instance: str, migration: str, status: str) -> None:
        is_new = migration not in self._postponed
        self._postponed[migration] = instance, status
        if is_new:
            what = f"mend the ports and volumes of {instance}"
            threads.spawn(persist, what, lambda: self._catch_up(migration))

    def _catch_up(self, migration: str) -> None:
        """Without Nova's lock, for which orders would wait."""
        if postponed := self._postponed.get(migration):
            instance, status = postponed
            Records(self._manager, instance, migration).catch_up(status)
            self._forget(migration)

    def _forget(self, migration: str) -> None:
        with logging_failure(f"drop the note of the repair of {migration}"):
            self._notes.drop(migration)
        self._postponed.pop(migration, None)

"""Calls to this host's gangwayd: one line of JSON each way. Every call is safe to repeat."""

import contextlib
import json
import logging
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from .notes import exists, names_in

VERSION = 1
REQUEST_ID_PREFIX = "req-67616e67-7761-8079-8000-"  # of Gangway's calls to Nova
_CALL_SECONDS = 60  # gangwayd's slowest answer takes 10
_BIND_SECONDS = 30  # for gangwayd to restart
_FIRST_RETRY_SECONDS = 0.1
_LONGEST_RETRY_SECONDS = 5
_OUTCOMES = ("moved", "stayed", "cancelled", "unknown")

_log = logging.getLogger(__name__)
_T = TypeVar("_T")


class AgentError(Exception):
    """gangwayd refused a call, or did not answer. It may have acted on it all the same."""


def persist(what: str, work: Callable[[], _T], seconds: float = float("inf")) -> _T:
    """Repeats work() until it raises nothing. After `seconds`, its exception passes."""
    deadline, rest = time.monotonic() + seconds, _FIRST_RETRY_SECONDS
    while True:
        try:
            return work()
        except Exception as error:
            if time.monotonic() >= deadline:
                raise
            _log.warning("Will try again to %s, after %r", what, error)
        time.sleep(rest)
        rest = min(2 * rest, _LONGEST_RETRY_SECONDS)


@dataclass(frozen=True)
class Agent:
    directory: Path

    def call(self, call: str, **fields: object) -> Any:
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(_CALL_SECONDS)
                connection.connect(str(self.directory / "socket"))
                connection.sendall(json.dumps({"call": call, **fields}).encode() + b"\n")
                with connection.makefile("rb") as lines:
                    reply = json.loads(lines.readline())
        except (OSError, ValueError) as error:
            raise AgentError(f"gangwayd does not answer in {self.directory}: {error}") from error
        if "error" in reply:
            raise AgentError(reply["error"])
        return reply

    def has_claimed(self, instance: str) -> bool:
        """Whether Gangway has asked Nova to move it. This needs no running gangwayd."""
        return exists(self.directory / "claims" / instance)

    def claimed(self) -> list[str]:
        return names_in(self.directory / "claims")

    def is_moving_here(self, instance: str) -> bool:
        """Whether this host is an end of a move that it has not settled. This needs no store."""
        reply = self.call("wait", instance=instance, migration="any", seen="")
        return reply["state"] in ("pending", "arrived")


@dataclass(frozen=True)
class Claim:
    """The source's calls about one migration."""

    agent: Agent
    instance: str
    migration: str

    def bind(self, destination: str, is_spent: bool = False) -> bool:
        """Whether the migration is Gangway's. Raises AgentError if it may be.

        `is_spent` says that gangwayd has been silent since the last claim's migration has ended.
        """

        def ask() -> bool:
            is_claimed = self.agent.has_claimed(self.instance)
            with contextlib.suppress(*[AgentError] if is_spent else []):
                return is_claimed and self._call("bind", destination=destination)["claimed"]
            return False

        return persist(f"bind {self.instance}", ask, _BIND_SECONDS)

    def ready(self, source_xml: str, destination_xml: str) -> None:
        self._insist("ready", source_xml=source_xml, destination_xml=destination_xml)

    def outcome(self, on_arrival: Callable[[], None]) -> str:
        """Has no timeout, since only the ledger knows where the guest runs."""
        state = "pending"
        while state not in _OUTCOMES:
            seen, state = state, self._insist("wait", seen=state)["state"]
            if state == "arrived" and seen != state:
                on_arrival()
        return state

    def is_known(self) -> bool:
        """Whether this host has its claim, or a move of its instance that is not settled."""
        return self._call("wait", seen="")["state"] != "unknown"

    def abort(self) -> None:
        """Only a wish. The outcome says whether it came in time."""
        self._insist("abort")

    def try_to_abort(self) -> None:
        self._call("abort")

    def end(self) -> None:
        self._insist("end")

    def _call(self, call: str, **fields: object) -> Any:
        return self.agent.call(call, instance=self.instance, migration=self.migration, **fields)

    def _insist(self, call: str, **fields: object) -> Any:
        return persist(f"call `{call}` for {self.instance}", lambda: self._call(call, **fields))

"""Tells Gangway which hosts have lost power, as a site's fencing does."""

import subprocess
import threading

from . import processes
from .client import Client

_RETRY_SECONDS = 0.25


class Confirmation:
    """Repeats `gangway host confirm-off` for one host until it succeeds, or is withdrawn."""

    def __init__(self, client: Client, host: str) -> None:
        self._client = client
        self._host = host
        self._lock = threading.Lock()
        self._withdrawn = threading.Event()
        self._command = self._give()
        threading.Thread(target=self._repeat, daemon=True).start()

    def withdraw(self) -> None:
        """Call it before the power returns. No command runs afterwards."""
        with self._lock:
            self._withdrawn.set()
            processes.kill([self._process])
        self._command.wait()

    def _give(self) -> "subprocess.Popen[str]":
        quiet = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
        command = self._client.start("host", "confirm-off", self._host, **quiet)
        self._process = processes.Process(command.pid)  # another thread frees its id
        return command

    def _repeat(self) -> None:
        while self._command.wait() != 0:
            self._withdrawn.wait(_RETRY_SECONDS)
            with self._lock:
                if self._withdrawn.is_set():
                    return
                self._command = self._give()

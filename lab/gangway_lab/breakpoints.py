"""Stops a move at a moment that lasts only milliseconds, so that a fault can strike inside it.

The daemon knows nothing of this. A guest that finds a hold file beside its log writes its host
there, and keeps its daemon waiting for an answer until the lab unlocks that file.
"""

import fcntl
import threading
from pathlib import Path
from typing import TextIO

from .layout import read_lines

_SUFFIXES = {
    "stopping": ".hold-stop",
    "paused": ".hold-pause",
    "committed": ".hold-resume",
    "resumed": ".hold-resumed",
}


def _locked_file(path: Path) -> TextIO:
    unseen = path.with_suffix(".unlocked")
    file = open(unseen, "w")
    unseen.chmod(0o666)  # QEMU may not be root
    fcntl.flock(file, fcntl.LOCK_EX)
    unseen.rename(path)
    return file


class Breakpoints:
    """Several faults may want the same guest held; it goes on once none of them does."""

    def __init__(self, layout):
        self._layout = layout
        self._lock = threading.Lock()
        self._set = {}  # by path: the locked file, and who wants it

    def _path(self, guest, moment):
        return Path(f"{self._layout.guest_log(guest)}{_SUFFIXES[moment]}")

    def set(self, guest, moment, owner):
        path = self._path(guest, moment)
        with self._lock:
            if path not in self._set:
                self._set[path] = (_locked_file(path), set())
            self._set[path][1].add(owner)

    def caught_on(self, guest, moment):
        """The host on which the guest is being held, or None."""
        lines = read_lines(self._path(guest, moment))
        return lines[0]["host"] if lines else None

    def pass_once(self, guest: str, moment: str) -> None:
        """Lets the guest go on, and holds it when it next comes to that moment."""
        path = self._path(guest, moment)
        with self._lock:
            file, owners = self._set[path]
            self._set[path] = (_locked_file(path), owners)
            fcntl.flock(file, fcntl.LOCK_UN)
            file.close()

    def release(self, guest, moment, owner):
        path = self._path(guest, moment)
        with self._lock:
            file, owners = self._set[path]
            owners.remove(owner)
            if not owners:
                path.unlink()
                fcntl.flock(file, fcntl.LOCK_UN)
                file.close()
                del self._set[path]

"""The driver's own threads, and the list that they share.

Nova's threads are green under eventlet, and real without it, which is the default from 2026.2 on.
"""

import logging
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Generic, TypeVar

_log = logging.getLogger(__name__)
_T = TypeVar("_T")


def spawn(work: Callable[..., object], *arguments: object) -> None:
    """Starts a thread. Nova's pool may have only ten, and the driver's waits have no limit."""

    def run() -> None:
        try:
            work(*arguments)
        except Exception:
            _log.exception("A thread of Gangway's driver has failed")

    threading.Thread(target=run, name="gangway", daemon=True).start()


class SharedList(Generic[_T]):
    """Any thread may use it. A loop over it sees it as it was when that loop began."""

    def __init__(self, items: Iterable[_T] = ()) -> None:
        self._items = tuple(items)
        self._changing = threading.Lock()

    def __iter__(self) -> Iterator[_T]:
        return iter(self._items)

    def __len__(self) -> int:
        return len(self._items)

    def append(self, item: _T) -> None:
        with self._changing:
            self._items += (item,)

    def discard(self, item: _T) -> None:
        """Removes it once, if it is there."""
        with self._changing:
            if item in self._items:
                at = self._items.index(item)
                self._items = self._items[:at] + self._items[at + 1 :]

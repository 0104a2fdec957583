"""The CPU time of the guests' processors, which is no cost of a migration."""

import contextlib
from pathlib import Path


class GuestProcessors:
    """Sums that time over all QEMUs of the machine, with those that have ended meanwhile.

    A source's processors stop long before its QEMU ends, so their last reading is complete.
    """

    def __init__(self) -> None:
        self._nanoseconds: dict[Path, int] = {}  # by thread

    def find_new(self) -> None:
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # it has ended
                if (process / "comm").read_bytes().startswith(b"qemu-system"):
                    for thread in (process / "task").iterdir():
                        if (thread / "comm").read_bytes().startswith((b"CPU ", b"ALL CPUs")):
                            self._nanoseconds.setdefault(thread, 0)

    def seconds(self) -> float:
        for thread in self._nanoseconds:
            with contextlib.suppress(OSError):
                self._nanoseconds[thread] = int((thread / "schedstat").read_text().split()[0])
        return sum(self._nanoseconds.values()) / 1e9

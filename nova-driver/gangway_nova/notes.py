"""What a host needs after a restart. It outlasts a loss of power."""

import contextlib
import os
from pathlib import Path


class Notes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(mode=0o700, exist_ok=True)  # a volume's details may include its password
        sync(folder.parent)

    def all(self) -> list[str]:
        texts = []
        for name in names_in(self._folder):
            with contextlib.suppress(FileNotFoundError):  # another thread has dropped it
                if name.endswith(".json"):
                    texts.append((self._folder / name).read_text())
        return texts

    def save(self, name: str, text: str) -> None:
        partial = self._folder / f"{name}.partial"
        partial.write_text(text)
        sync(partial)
        partial.replace(partial.with_suffix(".json"))
        sync(self._folder)

    def drop(self, name: str) -> None:
        (self._folder / f"{name}.json").unlink(missing_ok=True)
        sync(self._folder)


def exists(path: Path) -> bool:
    """Raises if it cannot tell. Python's own would then say no, and its glob() would find nothing."""
    try:
        path.lstat()
    except FileNotFoundError:
        return False
    return True


def names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except FileNotFoundError:
        return []


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)

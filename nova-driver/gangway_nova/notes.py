"""What a source needs after a restart. It outlasts a loss of power."""

import os
from pathlib import Path


class Notes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(mode=0o700, exist_ok=True)  # a volume's details may include its password
        _sync(folder.parent)

    def all(self) -> list[str]:
        return [file.read_text() for file in self._folder.glob("*.json")]

    def save(self, name: str, text: str) -> None:
        partial = self._folder / f"{name}.partial"
        partial.write_text(text)
        _sync(partial)
        partial.replace(partial.with_suffix(".json"))
        _sync(self._folder)

    def drop(self, name: str) -> None:
        (self._folder / f"{name}.json").unlink(missing_ok=True)
        _sync(self._folder)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)

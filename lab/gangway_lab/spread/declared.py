"""The faults that a machine cannot see, as `--struck` declares them."""

import math
from typing import NamedTuple

from ..errors import BadInput


class Declared(NamedTuple):
    do: str
    target: str
    begin: float  # seconds after the drain's command
    end: float

    @classmethod
    def parse(cls, words: list[str]) -> "Declared":
        """Without its times, a fault is taken to last the whole drain."""
        try:
            do, target, *times = words
            begin, end = map(float, times or ["0", "inf"])
        except ValueError:
            begin = end = math.nan
        if not 0 <= begin < end:
            raise BadInput(
                f"--struck {' '.join(words)}: expected a fault and a place,"
                " and perhaps the seconds from the command to its start and to its end"
            )
        return cls(do, target, begin, end)

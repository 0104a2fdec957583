"""Finds the fastest settings of `virsh migrate` for one scenario and cap."""

import dataclasses
from collections.abc import Callable

from virsh import Settings

_STEPS = {
    "level": (0, 1, 2, 3, 5, 9),
    "at_once": (1, 2, 4, 8, 16, 32, 64),
    "channels": (1, 2, 4, 8),
}


def first_guess(bits_per_second: float) -> Settings:
    """The lower the cap, the more compression pays: see journal/libvirt-lab.md."""
    if bits_per_second <= 500e6:
        return Settings(at_once=8, channels=2, level=5)
    return Settings(at_once=16, channels=2, level=2 if bits_per_second <= 2e9 else 1)


def tune(best: Settings, seconds_with: Callable[[Settings], float]) -> Settings:
    """Moves each setting in turn, a step at a time, for as long as the drain gets shorter."""
    for name, steps in _STEPS.items():
        for direction in (-1, 1):
            while 0 <= (at := steps.index(getattr(best, name)) + direction) < len(steps):
                other = dataclasses.replace(best, **{name: steps[at]})
                if seconds_with(other) >= seconds_with(best):
                    break
                best = other
    return best

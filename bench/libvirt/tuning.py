"""Finds the fastest settings of `virsh migrate` for one scenario and cap."""

import dataclasses
from collections.abc import Callable

from virsh import Settings

_NOISE = 0.01
_STEPS = {
    "level": (0, 1, 2, 3, 5, 7, 9, 12),
    "at_once": (1, 2, 4, 8, 16, 32, 64, 128),
    "channels": (0, 1, 2, 4, 8, 16, 32, 64),
}
# On 32 cores. journal/tuning-virsh.md has the trials.
_BEST = {
    ("domains", 20e9): Settings(16, 4, 1),
    ("domains", 2e9): Settings(8, 2, 2),
    ("domains-alike", 1e9): Settings(8, 2, 3),
    ("fleet", 2e9): Settings(32, 2, 1),
    ("large-domain", 20e9): Settings(1, 32, 1),
    ("one-host", 25e9): Settings(32, 16, 1),
    ("writer", 20e9): Settings(1, 16, 1),
    ("tiny-160", 25e9): Settings(64, 0, 0),
    ("tiny-1280", 25e9): Settings(64, 0, 0),
}


def first_guess(scenario: str, bits_per_second: float) -> Settings:
    """The lower the cap, the more compression pays: see journal/libvirt-lab.md."""
    if known := _BEST.get((scenario, bits_per_second)):
        return known
    if bits_per_second <= 500e6:
        return Settings(at_once=8, channels=2, level=5)
    return Settings(at_once=16, channels=2, level=2 if bits_per_second <= 2e9 else 1)


def tune(best: Settings, seconds_with: Callable[[Settings], float]) -> Settings:
    """Moves each setting in turn, a step at a time, for as long as the drain gets shorter."""
    for name, steps in _STEPS.items():
        for direction in (-1, 1):
            while 0 <= (at := steps.index(getattr(best, name)) + direction) < len(steps):
                other = dataclasses.replace(best, **{name: steps[at]})
                if other.level and not other.channels:
                    other = dataclasses.replace(other, level=0)  # only channels can compress
                if seconds_with(best) * (1 - _NOISE) <= seconds_with(other):
                    break
                best = other
    return best

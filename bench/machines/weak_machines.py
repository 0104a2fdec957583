"""Names the machines that would set a drain's time by themselves."""

import statistics
from collections.abc import Iterator

from records import Json

MOST_STOLEN_CORES = 2
_LEAST_SHARE_OF_USUAL = 0.5  # of the median link of its kind


def find(limits: list[Json], needed: float) -> Iterator[str]:
    """`limits` are from `step limits`. A source must send `needed` bytes a second to fill the cap."""
    for key, least in ("sent", needed), ("received", 0):
        rates = {each["host"]: each[key] for each in limits if key in each}
        least = max(least, _LEAST_SHARE_OF_USUAL * statistics.median(rates.values() or [0]))
        for host, rate in rates.items():
            if rate < least:
                yield f"{host} {key} {rate / 1e6:.0f} MB/s, and needs {least / 1e6:.0f}"
    for each in limits:
        if (stolen := each["cores_at_full_link"].get("(stolen)", 0)) > MOST_STOLEN_CORES:
            yield f"{each['host']} lost {stolen} cores to its hypervisor"

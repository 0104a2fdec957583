"""What the whole machine was doing during a drain, to tell why an uplink was not full."""

import os
import threading
import time
from pathlib import Path

import numpy

from processors import GuestProcessors

_PERIOD = 0.05  # seconds
_CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def _counters():
    """Seconds, but for `written`, which is bytes. The disk's are those of the most written."""
    with open("/proc/stat") as file:
        ticks = map(int, file.readline().split()[1:])
    counters = {state: n / os.sysconf("SC_CLK_TCK") for state, n in zip(_CPU_STATES, ticks)}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(disks, key=lambda fields: int(fields[9]), default=[0] * 13)
    return counters | {"written": int(disk[9]) * 512, "disk_busy": int(disk[12]) / 1000}


class Watch:
    """Samples the kernel's counters for as long as it is entered."""

    def __enter__(self):
        self._samples = {}
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._sample)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self._thread.join()

    def _sample(self):
        guests, cost = GuestProcessors(), 0
        while not self._over.wait(
            max(_PERIOD, 4 * cost)
        ):  # or 1,000 guests would take a whole core
            began = time.thread_time()
            if len(self._samples) % 5 == 0:
                guests.find_new()
            own = {"guests": guests.seconds(), "watching": time.thread_time()}
            self._samples[time.monotonic_ns()] = _counters() | own
            cost = time.thread_time() - began

    def figures(self, begin_ns: int, end_ns: int) -> dict[str, object]:
        """What a run's report gets. The CPU time is the drain's only on an idle machine."""
        rates = self.rates(begin_ns, end_ns)
        busy = sum(rates[state] for state in ("user", "nice", "system", "irq", "softirq"))
        cores = busy - rates["guests"] - rates["watching"]
        return {"machine": rates, "all_cpu_seconds": cores * (end_ns - begin_ns) / 1e9}

    def rates(self, begin_ns, end_ns):
        """Each counter's growth a second between two times: so cores, for the processors' states."""
        times, samples = list(self._samples), list(self._samples.values())

        def rate(key):
            first, last = numpy.interp([begin_ns, end_ns], times, [each[key] for each in samples])
            return (last - first) / (end_ns - begin_ns) * 1e9

        return {key: rate(key) for key in samples[0]}

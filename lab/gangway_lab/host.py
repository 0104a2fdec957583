"""One host's daemons: starting, signalling and measuring them."""

import contextlib
import itertools
import os
import subprocess

from . import linux, processes
from .layout import program


def deal_cores(scenario):
    """The cores of each host that has `host_cores`. They are shared only if there are too few."""
    available = sorted(os.sched_getaffinity(0))
    in_turn = itertools.cycle(available)
    return {
        host: set(itertools.islice(in_turn, min(rack.host_cores, len(available))))
        for rack in scenario.racks.values()
        for host in rack.hosts
        if rack.host_cores
    }


class Host:
    def __init__(self, name, rack, files, entered=contextlib.nullcontext, cores=None):
        self.disk_can_be_slowed = False  # set it before start()
        self.libvirt = None  # likewise; its LibvirtHost
        self.on_start = lambda pid: None  # likewise; for each daemon
        self._cores = cores
        self.name = name
        self.rack = rack  # None for a control host
        self.files = files
        self._entered = entered
        self._daemons = {}  # by command
        self._cpu_seconds = {}  # by pid, past ones too
        self._peak_bytes = 0

    def start(self):
        """Starts whichever of its daemons are not running."""
        logs = {"gangwayd": self.files.log}
        if not self.rack:
            logs["gangwayd store"] = self.files.store_log
        for command, log in logs.items():
            if command not in self._daemons:
                words = [program("gangwayd"), *command.split()[1:], "--config", self.files.config]
                if self.disk_can_be_slowed:
                    words = [program("gangway-slow-sync"), self.files.slow_disk, *words]
                if self.libvirt:
                    words = [self.files.enter, *words]
                with open(log, "ab") as output, self._entered(), linux.confined_to(self._cores):
                    self._daemons[command] = subprocess.Popen(
                        words, stdin=subprocess.DEVNULL, stdout=output, stderr=output
                    )
                self.on_start(self._daemons[command].pid)

    def pids(self):
        """gangwayd's comes first."""
        return [daemon.pid for _, daemon in sorted(self._daemons.items())]

    def bury(self):
        """Forgets the daemons that have ended, and returns the exit status of each by command."""
        ended = {c: d.returncode for c, d in self._daemons.items() if d.poll() is not None}
        for command in ended:
            del self._daemons[command]
        return ended

    def measure(self):
        for pid in self.pids():
            self._cpu_seconds[pid] = processes.cpu_seconds(pid) or self._cpu_seconds.get(pid, 0)
            self._peak_bytes = max(self._peak_bytes, processes.anonymous_bytes(pid))

    def usage(self):
        self.measure()
        return {"cpu_seconds": sum(self._cpu_seconds.values()), "peak_bytes": self._peak_bytes}

"""The faults that limit a host's link, disk or cores. Of two limits on a host, the lower holds."""

import collections
import threading
import time

from . import cgroups
from .errors import LabError

_FOLLOW_EVERY = 0.02  # seconds


class Slowness:
    """The caller holds the cluster's lock."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._limits = collections.defaultdict(list)  # by fault and host
        self._groups = {}  # by controller and host
        self._follower = None
        with cluster.lock:
            for rack in cluster.scenario.racks.values():
                if rack.host_disk:
                    self.impose("slow-disk", rack.hosts, rack.host_disk)

    def impose(self, do, hosts, limit):
        """Returns a function that lifts it."""
        apply = {"slow-link": self._link, "slow-disk": self._disk, "slow-cpu": self._cores}[do]
        for host in hosts:
            apply(host, min([limit, *self._limits[do, host]]))
            self._limits[do, host].append(limit)

        def lift():
            for host in hosts:
                self._limits[do, host].remove(limit)
                apply(host, min(self._limits[do, host], default=None))

        return lift

    def follow_disk(self, host):
        """After a loss of power, for the disk is then another device."""
        if limits := self._limits["slow-disk", host]:
            self._disk(host, min(limits))

    def _link(self, host, rate):
        if not self._cluster.network.emulated:
            raise LabError("slow-link needs network namespaces")
        self._cluster.network.limit_link(host, rate)

    def _disk(self, host, rate):
        if not self._cluster.loop_disks:
            raise LabError("a disk with a rate needs loop devices, and so root")
        device = self._cluster.hosts[host].files.data_dir.stat().st_dev
        self._group("io", host).limit_writes(device, rate)

    def _cores(self, host, cores):
        self._group("cpu", host).limit_cores(cores)

    def _group(self, controller, host):
        if (controller, host) not in self._groups:
            name = f"{self._cluster.layout.network_names()}-{controller}-{host}"
            self._groups[controller, host] = group = cgroups.Group(name, controller)
            group.hold_only(self._cluster.migrator_processes([host]))
        if not self._follower:
            self._follower = threading.Thread(target=self._follow_processes, daemon=True)
            self._follower.start()
        return self._groups[controller, host]

    def _follow_processes(self):
        """Daemons are started again, and each new guest begins in its daemon's group."""
        while True:
            time.sleep(_FOLLOW_EVERY)
            with self._cluster.lock:
                for (_, host), group in self._groups.items():
                    group.hold_only(self._cluster.migrator_processes([host]))

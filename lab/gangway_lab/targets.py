"""Finds the hosts that a fault's target stands for at this moment."""

import collections
import functools

from .errors import LabError
from .faults import NotYet
from .layout import read_lines
from .scenario import CONTROL_HOSTS


class Targets:
    """One look at the cluster. It asks the coordinator only for what it needs."""

    def __init__(self, cluster, injector, random, known=None):
        """`known` gives the hosts that some targets must mean, such as the ends of one move."""
        self._cluster = cluster
        self._rack_of = cluster.scenario.rack_of
        self._has_power = injector.has_power
        self._random = random
        self._known = known or {}

    def find(self, target):
        """Raises NotYet if there is no such host now."""
        if target in self._cluster.hosts:
            return [target]
        if target in self._cluster.scenario.racks:
            return list(self._cluster.scenario.racks[target].hosts)
        if target == "everything":
            return list(self._cluster.hosts)
        try:
            if target == "store-quorum":
                return self._quorum()
            candidates = self._known.get(target) or self._candidates(target)
        except LabError as error:
            raise NotYet(str(error)) from None
        candidates = sorted({host for host in candidates if host and self._has_power(host)})
        if not candidates:
            raise NotYet(f"there is no {target}")
        return [self._random.choice(candidates)]

    def _candidates(self, role):
        match role:
            case "source":
                return [vm["host"] for vm in self._moving]
            case "destination":
                return [vm["destination"] for vm in self._moving]
            case "holder":
                return self._holder()
            case "dedup-server":
                racks = self._cluster.scenario.racks
                return [host for rack in self._filling() for host in racks[rack].hosts]
            case "rack-lead" | "destination-lead":
                sources = [self._rack_of(vm["host"]) for vm in self._moving if role == "rack-lead"]
                busy = {*self._filling(), *sources}
                return [
                    rack.get("leader") for rack in self._status["racks"] if rack["name"] in busy
                ]
            case "coordinator":
                return [self._status["coordinator"]]
            case "store-leader":
                return [member["name"] for member in self._status["store"] if member.get("leader")]
            case guest:
                return [read_lines(self._cluster.layout.guest_log(guest))[-1]["host"]]

    def _quorum(self):
        """The leader, and one other."""
        leader = self.find("store-leader")
        others = [name for name in CONTROL_HOSTS if name not in leader and self._has_power(name)]
        return sorted(leader + self._random.sample(others, min(1, len(others))))

    def _holder(self):
        """In the rack that the most open moves enter, the host that has brought the most pages."""

        def brought(host):
            arrivals = self._cluster.hosts[host].files.arrivals
            return arrivals.stat().st_size if arrivals.exists() else 0

        moves = self._filling()
        holders = [h for h in self._cluster.scenario.hosts() if self._has_power(h) and brought(h)]
        return sorted(holders, key=lambda host: (moves[self._rack_of(host)], brought(host)))[-1:]

    def _filling(self):
        """The number of open moves into each rack."""
        return collections.Counter(self._rack_of(vm["destination"]) for vm in self._moving)

    @functools.cached_property
    def _moving(self):
        """The ends of the moves before their handover, or else of those that await their commit."""
        vms = self._cluster.client.vms()
        return [vm for vm in vms if vm.get("destination")] or [
            {"host": vm["uncommitted_source"], "destination": vm["host"]}
            for vm in vms
            if vm.get("uncommitted_source")
        ]

    @functools.cached_property
    def _status(self):
        return self._cluster.client.status()

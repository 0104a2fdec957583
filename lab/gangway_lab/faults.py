"""What each fault does to its hosts, and how it is undone. Faults may overlap on a host."""

import collections
import random
import signal
import threading
import time
from dataclasses import dataclass
from typing import Callable

from . import configs, disks, linux, processes
from .errors import LabError
from .fencing import Confirmation
from .scenario import POWER_FAULTS
from .slowness import Slowness

CORRUPTED_PLACES = 100


@dataclass(eq=False)
class Strike:
    do: str
    target: str
    hosts: list[str]
    mend: Callable[[], None]


class FaultInjector:
    """Any thread may call."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._random = random.Random(f"corrupt {cluster.scenario.seed}")
        self.in_force = []
        # For each host, the faults that keep it so.
        self._off = collections.defaultdict(set)
        self._killed = collections.defaultdict(set)
        self._without_libvirtd = collections.defaultdict(set)
        self._paused = collections.defaultdict(set)
        self._full = collections.defaultdict(set)
        self._slow = collections.defaultdict(set)
        self._slowness = Slowness(cluster)
        self._confirmations = {}  # by host

    def has_power(self, host):
        return not self._off[host]

    def strike(self, do, target, hosts, limit=None, confirm=True, **details):
        """Raises LabError, having done nothing, if the fault cannot be struck here.

        With `confirm`, Gangway is told of each host that the fault leaves without power.
        """
        effect = {
            "kill": self._kill,
            "kill-libvirtd": self._kill_libvirtd,
            "pause": self._pause,
            "partition": lambda hosts: self._cut(hosts, inbound=True),
            "one-way": lambda hosts: self._cut(hosts, inbound=False),
            "power-loss": self.cut_power,
            "wipe": lambda hosts: self.cut_power(hosts, disks.PlainDisk.wipe),
            "stale-disk": lambda hosts: self.cut_power(hosts, disks.PlainDisk.go_back_to_snapshot),
            "disk-full": self._fill,
            "slow-disk": self._slow_down,
            "corrupt": self._corrupt,
        }.get(do)
        if limit:
            effect = lambda hosts: self._slowness.impose(do, hosts, limit)
            details["limit"] = limit
        with self._cluster.lock:
            began = time.monotonic_ns()
            strike = Strike(do, target, hosts, effect(hosts))
            self._cluster.events.add(
                "struck", ns=began, do=do, target=target, hosts=hosts, **details
            )
            self.in_force.append(strike)
            if confirm and do in POWER_FAULTS:
                self._confirm_off(hosts)
        return strike

    def _confirm_off(self, hosts):
        for name in hosts:
            if self._cluster.hosts[name].rack and name not in self._confirmations:
                self._confirmations[name] = Confirmation(self._cluster.client, name)

    def undo(self, strike):
        """Safe to repeat."""
        with self._cluster.lock:
            if strike in self.in_force:
                strike.mend()
                self.in_force.remove(strike)
                self._cluster.events.add(
                    "undone", do=strike.do, target=strike.target, hosts=strike.hosts
                )

    def _hold(self, reasons, hosts, release):
        """Returns a function that calls release() with those hosts that nothing else then holds."""
        token = object()
        for host in hosts:
            reasons[host].add(token)

        def mend():
            freed = [host for host in hosts if reasons[host] == {token}]
            for host in hosts:
                reasons[host].discard(token)
            release(freed)

        return mend

    def _start_daemons(self, hosts):
        for name in hosts:
            host = self._cluster.hosts[name]
            if host.libvirt and not self._off[name] and not self._without_libvirtd[name]:
                host.libvirt.start()
            if not self._off[name] and not self._killed[name]:
                host.start()

    def _end(self, hosts, find):
        for name in hosts:
            self._cluster.hosts[name].measure()
            self._paused[name].clear()
        while pids := [pid for pid in find() if processes.is_alive(pid)]:
            processes.kill(pids)  # and look again, for one may just have forked
        for name in hosts:
            self._cluster.hosts[name].bury()

    def _kill(self, hosts):
        self._end(hosts, lambda: self._cluster.migrator_processes(hosts))
        return self._hold(self._killed, hosts, self._start_daemons)

    def _kill_libvirtd(self, hosts):
        daemons = [self._cluster.hosts[name].libvirt for name in hosts]
        if not all(daemons):
            raise LabError("kill-libvirtd needs hosts with libvirt")
        processes.kill([pid for daemon in daemons if (pid := daemon.pid())])
        return self._hold(self._without_libvirtd, hosts, self._start_daemons)

    def _pause(self, hosts):
        def send(names, number):
            processes.send(self._cluster.migrator_processes(names), number)

        send(hosts, signal.SIGSTOP)
        return self._hold(self._paused, hosts, lambda freed: send(freed, signal.SIGCONT))

    def _cut(self, hosts, inbound):
        if not self._cluster.network.emulated:
            raise LabError("partitions need network namespaces")
        return self._cluster.network.cut(hosts, inbound)

    def cut_power(self, hosts, spoil_disk=None):
        cluster = self._cluster
        lit = [name for name in hosts if self.has_power(name)]

        def find():
            everything = cluster.processes_by_host()
            return [pid for name in lit for pid in everything[name]]

        # All stop at one instant. They die only once nobody can hear of it.
        began = time.monotonic_ns()
        processes.send([pid for name in lit for pid in cluster.hosts[name].pids()], signal.SIGSTOP)
        processes.send(find(), signal.SIGSTOP)
        reconnect = cluster.network.cut(hosts, inbound=True)
        linux.in_parallel(lambda name: [disk.lose_power() for disk in cluster.disks_of(name)], lit)
        self._end(lit, find)
        cluster.network.drop_sockets(lit)
        cluster.events.add("power-off", hosts=lit, since_ns=began)
        for name in lit:
            self._killed[name].clear()
            self._without_libvirtd[name].clear()
        linux.in_parallel(self._forget_memory, lit)
        if spoil_disk:
            linux.in_parallel(lambda name: spoil_disk(cluster.disks[name]), hosts)
        power_on = self._hold(self._off, hosts, self._power_on)
        return lambda: (reconnect(), power_on())

    def _forget_memory(self, name):
        disks.empty(self._cluster.hosts[name].files.run_dir)
        if libvirt := self._cluster.hosts[name].libvirt:
            libvirt.forget_memory()
        for disk in self._cluster.disks_of(name):
            disk.recover()
        self._slowness.follow_disk(name)

    def _power_on(self, hosts):
        for name in hosts:
            if confirmation := self._confirmations.pop(name, None):
                confirmation.withdraw()
            configs.write_boot_id(self._cluster.hosts[name].files)
        self._cluster.events.add("power-on", hosts=hosts)
        self._start_daemons(hosts)

    def _fill(self, hosts):
        if not self._cluster.loop_disks:
            raise LabError("disk-full needs loop devices, and so root")

        def top_up():
            with self._cluster.lock:
                full = [name for name in hosts if self._full[name]]
                for name in full:
                    self._cluster.disks[name].fill()
            return full

        def keep_full():  # the host may free some space itself
            while top_up():
                time.sleep(0.2)

        def unfill(freed):
            for name in freed:
                self._cluster.disks[name].unfill()

        mend = self._hold(self._full, hosts, unfill)
        top_up()
        threading.Thread(target=keep_full, daemon=True).start()
        return mend

    def _slow_down(self, hosts):
        def speed_up(freed):
            for name in freed:
                self._cluster.hosts[name].files.slow_disk.unlink()

        for name in hosts:
            self._cluster.hosts[name].files.slow_disk.touch()
        return self._hold(self._slow, hosts, speed_up)

    def _corrupt(self, hosts):
        flips = [
            self._cluster.disks[name].corrupt(CORRUPTED_PLACES, self._random) for name in hosts
        ]
        if not any(flips):
            raise NotYet(f"{', '.join(hosts)} has stored no pages")
        return lambda: None


class NotYet(LabError):
    """There is nothing to strike now, but there may be later."""

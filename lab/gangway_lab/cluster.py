"""A running emulated cluster: its network, disks, hosts and guests."""

import collections
import dataclasses
import functools
import os
import signal
import threading
import time
from pathlib import Path

from . import (
    cgroups,
    configs,
    domains,
    final_check,
    isolation,
    libvirt_host,
    linux,
    local_disks,
    network,
    processes,
    qemu_guests,
    tenants,
    uplinks,
)
from .client import Client
from .disks import LoopDisk, PlainDisk
from .errors import LabError
from .events import Events
from .guest_network import GuestNetwork
from .host import Host, deal_cores
from .layout import guest_parts
from .scenario import CONTROL_HOSTS

_UNMEASURED_ON_LOOPBACK = (
    "no network namespaces: the uplinks' rate, tenants' traffic, core_bytes, the cap and partitions"
)
_UNMEASURED_WITHOUT_A_GUEST_NETWORK = "no tap devices: the connections of QEMU guests"
_UNMEASURED_AS_ROOT = "folders that only root can enter: a QEMU that is not root"
_UNMEASURED_ON_PLAIN_DISKS = "no loop devices: the loss of unsynced writes, and full disks"


class Cluster:
    """Made by the worker (see reaper.py) while it has one thread. Nothing here cleans up.

    Hold `lock` to start or end a host's processes.
    """

    def __init__(self, layout, scenario, isolated, want_ext4, want_slow_disks):
        self.layout = layout
        self.scenario = scenario
        self.events = Events(layout.events)
        self.lock = threading.RLock()
        self.loop_disks = want_ext4 and isolated.loop_devices()
        self.network = (network.Network if isolated.namespaces else network.Loopback)(scenario)
        self.unmeasured = [] if isolated.namespaces else [_UNMEASURED_ON_LOOPBACK]
        if want_ext4 and not self.loop_disks:
            self.unmeasured.append(_UNMEASURED_ON_PLAIN_DISKS)
        self.client = Client(layout.inner_client_config, self.network.core.entered)
        self.hosts, cores = {}, deal_cores(scenario)
        for name in (*CONTROL_HOSTS, *scenario.hosts()):
            entered = self.network.site_of(name).entered
            host = Host(name, scenario.rack_of(name), layout.host(name), entered, cores.get(name))
            host.disk_can_be_slowed = want_slow_disks
            self.hosts[name] = host
        self._reaper = os.getppid()
        if self.network.emulated:
            self._start_helpers()
        self.real_guests = scenario.domains()
        with_libvirt = [h for rack in scenario.racks.values() if rack.libvirt for h in rack.hosts]
        if with_libvirt and not isolated.root:
            raise LabError("libvirt hosts need root")
        self.guest_network = self._lay_guest_network() if with_libvirt else None
        isolation.provide_memory(layout.memory, may_mount=isolated.namespaces)
        self.disks = dict(zip(self.hosts, linux.in_parallel(self._equip, self.hosts.values())))
        self.libvirt_hosts = self._add_libvirt(with_libvirt, cores) if with_libvirt else []

    def _add_libvirt(self, names, cores):
        layout, settings = self.layout, self.scenario.libvirt
        layout.shortcut().unlink(missing_ok=True)
        layout.shortcut().symlink_to(layout.memory)
        if settings.user != "root":
            layout.root.chmod(layout.root.stat().st_mode | 0o011)
            if not all(map(libvirt_host.others_can_reach, (layout.root, guest_parts()))):
                self.unmeasured.append(_UNMEASURED_AS_ROOT)
                settings = dataclasses.replace(settings, user="root")
        for host in self.hosts.values():
            # Control hosts are machines of their own, which a hundred busy hosts cannot starve.
            group = "system" if host.rack else "control"
            host.on_start = functools.partial(cgroups.put_in_slice, layout, group)
        for name in names:
            site = self.network.site_of(name)
            if self.guest_network:
                site = self.guest_network.add_host(site, settings.macvtap)
            own_disk = settings.system_disk and self.loop_disks
            disk = LoopDisk(layout.system_disk(name), 0) if own_disk else None
            self.hosts[name].libvirt = libvirt_host.LibvirtHost(
                layout, name, settings, site, cores.get(name), disk, self._images_disk(name)
            )
        return [self.hosts[name].libvirt for name in names]

    def _images_disk(self, host):
        if not (room := local_disks.most_bytes(self.scenario)):
            return None
        files = self.layout.images_disk(host)
        return LoopDisk(files, 0, more_bytes=room) if self.loop_disks else PlainDisk(files)

    def _start_helpers(self):
        counters = uplinks.open_counters(self.network)
        processes.in_background(uplinks.sample_forever, counters, self.layout.uplink_samples)
        if self.scenario.tenants:
            senders = tenants.open_sockets(self.network, self.scenario.drained)
            processes.in_background(tenants.send_forever, senders, self.scenario.tenants)

    def _lay_guest_network(self):
        if not GuestNetwork.available(self.network):
            self.unmeasured.append(_UNMEASURED_WITHOUT_A_GUEST_NETWORK)
            return None
        answering = [guest.name for guest in self.real_guests if not guest.family.is_tiny()]
        return GuestNetwork(self.network, self.scenario.racks, answering)

    def _equip(self, host):
        addresses, ports = self.network.addresses, self.network.ports
        config = configs.for_host(self.layout, self.scenario, host.name, addresses, ports)
        configs.write_host(host.files, config)
        host.files.run_dir.mkdir()
        if not self.loop_disks:
            return PlainDisk(host.files)
        return LoopDisk(host.files, self.scenario.racks[host.rack].host_memory if host.rack else 0)

    def api_endpoints(self):
        return [(self.network.addresses[name], self.network.ports["api"]) for name in CONTROL_HOSTS]

    def start(self, witness):
        """Returns once every guest runs."""
        layout = self.layout
        layout.drain_reports.mkdir()
        configs.issue_certificates(layout, self.scenario, self.network.addresses)
        configs.write_client(layout, layout.inner_client_config, self.api_endpoints())
        configs.write_specs(layout, self.scenario, witness)
        configs.write_definitions(layout, self.scenario, layout.guest_spec)
        timeout = 120 + len(self.hosts) / 4
        self.start_domains()
        for name in CONTROL_HOSTS:
            self.hosts[name].start()
        self.client.wait_for_hosts(0, timeout, self._check_started)
        linux.in_parallel(Host.start, self.hosts.values())
        self.client.wait_for_hosts(len(self.scenario.hosts()), timeout, self._check_started)
        self.client.create_guests(self.scenario, layout.definitions)
        self.client.wait_for_guests([guest.name for guest in self.scenario.domains()], timeout)
        qemu_guests.wait_until_working(layout, self.real_guests)
        if self.guest_network:
            self.guest_network.call_everyone()
        for what in self.unmeasured:
            print(f"lab: cannot emulate or measure, with {what}", flush=True)
        self.events.add(
            "up",
            disks="ext4" if self.loop_disks else "plain",
            unmeasured=self.unmeasured,
            disk_bytes=local_disks.allocated_bytes(layout, self.scenario.leaving()),
        )

    def start_domains(self):
        libvirt_host.start_all(self.libvirt_hosts)
        local_disks.make_all(self.layout, self.scenario)
        linux.in_parallel(self._start_domain, self.scenario.domains())
        for host in self.libvirt_hosts:
            if host.disk:
                host.disk.sync()

    def disks_of(self, name):
        libvirt = self.hosts[name].libvirt
        return [self.disks[name], *(libvirt.disks if libvirt else [])]

    def _start_domain(self, guest):
        domains.make_files(self.layout, guest)
        host = self.hosts[guest.host].libvirt
        domains.start(self.layout, self.scenario, guest, host, self.guest_network)

    def _check_started(self):
        for host in self.hosts.values():
            for command, status in host.bury().items():
                raise LabError(f"`{command}` on {host.name} ended at once, with status {status}")

    def watch(self, restart):
        """From now on measures the daemons, and notes (or also restarts) any that ends by itself."""

        def forever():
            while True:
                for host in self.hosts.values():
                    with self.lock:
                        host.measure()
                        for command, status in host.bury().items():
                            self.events.add(
                                "crashed", host=host.name, program=command, status=status
                            )
                            if restart:
                                host.start()
                time.sleep(max(0.1, len(self.hosts) / 1000))

        threading.Thread(target=forever, daemon=True).start()

    def note_usage(self):
        with self.lock:
            usage = {name: host.usage() for name, host in self.hosts.items()}
        self.events.add("usage", hosts=usage)

    def processes_by_host(self):
        """Every live process of each host: daemons, their children, and guests."""
        parents = processes.descendants(self._reaper)
        owners = {pid: host.name for host in self.hosts.values() for pid in host.pids()}
        owners |= {host.pid(): host.name for host in self.libvirt_hosts}
        found = collections.defaultdict(list)
        for pid, parent in parents.items():  # parents come before their children
            if parent == self._reaper and pid != os.getpid():
                owners[pid] = self._owner_of_orphan(pid)
            elif pid not in owners:
                owners[pid] = owners.get(parent)
            if owners[pid] and processes.is_alive(pid):
                found[owners[pid]].append(pid)
        return found

    def _owner_of_orphan(self, pid):
        if host := libvirt_host.host_of(pid):
            return host
        for _ in range(100):  # in the middle of an exec, a process has no arguments
            if processes.arguments(pid) or not processes.is_alive(pid):
                break
            time.sleep(0.001)
        words = processes.paths_of(pid)
        if "--host" in words[:-1]:
            return words[words.index("--host") + 1]
        for folder in (self.layout.hosts, self.layout.disks, self.layout.memory.resolve()):
            for word in words:
                if rest := word.partition(f"{folder}/")[2]:
                    return Path(rest).parts[0]
        return None

    def migrator_processes(self, names):
        """gangwayd, and on a control host the store's keeper and its etcd.

        Not the shell that seals the member's disk: it does nothing until etcd has ended.
        """
        pids = [pid for name in names for pid in self.hosts[name].pids()]
        if controls := [name for name in names if not self.hosts[name].rack]:
            everything = self.processes_by_host()
            others = [pid for name in controls for pid in everything[name] if pid not in pids]
            pids += [pid for pid in others if "gangway-seal" not in processes.arguments(pid)]
        return pids

    def guest_copies(self):
        """The host and pid of each live copy, by guest."""
        copies = {guest.name: [] for guest in self.scenario.guests}
        with self.lock:
            hosts = {pid: host for host, pids in self.processes_by_host().items() for pid in pids}
        for name, pid in final_check.copies_among(hosts, self.layout, copies):
            copies[name].append({"host": hosts[pid], "pid": pid})
        return copies

    def take_snapshots(self, names):
        """For stale-disk. The daemons stand still meanwhile, so that each copy is of one instant."""
        with self.lock:
            pids = [p for p in self.migrator_processes(names) if not processes.is_stopped(p)]
            for first in range(0, len(names), 16):
                batch = names[first : first + 16]
                stopped = set(self.migrator_processes(batch)).intersection(pids)
                processes.freeze(list(stopped))
                linux.in_parallel(lambda name: self.disks[name].take_snapshot(), batch)
                processes.send(stopped, signal.SIGCONT)

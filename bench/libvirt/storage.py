"""What an administrator does for `virsh migrate --copy-storage-inc`, which copies only top files."""

import collections
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gangway_lab import local_disks
from gangway_lab.cluster import Cluster
from gangway_lab.scenario import Guest


class Storage:
    """Any thread may call."""

    def __init__(self, cluster: Cluster, addresses: dict[str, str]) -> None:
        self._cluster = cluster
        self._addresses = addresses
        self._fetching: dict[tuple[str, Path], threading.Lock] = collections.defaultdict(
            threading.Lock
        )

    def prepare(self, guest: Guest, source: str, destination: str) -> None:
        """Gives the destination empty disks, and the bases that it lacks."""
        for disk in guest.family.disks:
            if disk.base:
                self._fetch(local_disks.base_path(disk.base), source, destination)
            local_disks.make_empty(self._cluster.layout, destination, guest, disk)

    def remove(self, guest: Guest, host: str) -> None:
        for disk in guest.family.disks:
            self._file(host, local_disks.path(guest, disk)).unlink()

    def _file(self, host: str, path: Path) -> Path:
        return local_disks.on_host(self._cluster.layout, host, path)

    def _fetch(self, base: Path, source: str, destination: str) -> None:
        """From a neighbour if one has it, so that it enters a rack only once."""
        rack = self._cluster.scenario.rack_of(destination)
        with self._fetching[rack, base]:
            hosts = self._cluster.scenario.racks[rack].hosts
            holders = [host for host in hosts if self._file(host, base).exists()]
            if destination not in holders:
                self._send(base, (*holders, source)[0], destination)

    def _send(self, path: Path, source: str, destination: str) -> None:
        """Over the lab's network, and as it is, as scp would."""
        sites = {host.name: host.site for host in self._cluster.libvirt_hosts}
        with sites[destination].entered():
            server = socket.create_server((self._addresses[destination], 0))
        with server, sites[source].entered():
            sender = socket.create_connection(server.getsockname())
            receiver = server.accept()[0]

        def send() -> None:
            with sender, open(self._file(source, path), "rb") as file:
                sender.sendfile(file)

        with ThreadPoolExecutor(1) as pool, receiver:
            sent = pool.submit(send)
            with open(self._file(destination, path), "wb") as copy:
                while data := receiver.recv(1 << 20):
                    copy.write(data)
            sent.result()

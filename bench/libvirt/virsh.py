"""Drains the lab's domains with `virsh migrate`, and no Gangway.

virsh gets every advantage that an administrator could give it. The uplink's own queue enforces the
cap, so that migrations share all of it. Socket buffers are small, so that they do not lengthen pauses.
"""

import dataclasses
import itertools
import time
from pathlib import Path

from gangway_lab import configs, disk_check, libvirt_host, linux, local_disks, qemu_guests, uplinks
from gangway_lab.cluster import Cluster
from gangway_lab.layout import read_lines
from gangway_lab.network import MTU
from storage import Storage


@dataclasses.dataclass(frozen=True)
class Settings:
    at_once: int
    channels: int  # 0 for one plain stream
    level: int  # of zstd; 0 for no compression

    def arguments(self, guest, address):
        zstd = ("--compressed", "--comp-methods", "zstd", "--comp-zstd-level", self.level)
        local = ",".join(disk.device for disk in guest.family.disks)
        return [
            *"migrate --live --p2p --persistent --undefinesource --tls".split(),
            *(("--parallel", "--parallel-connections", self.channels) if self.channels else ()),
            *(zstd if self.level else ()),
            *(("--copy-storage-inc", "--migrate-disks", local) if local else ()),
            *("--migrateuri", f"tcp://{address}", guest.name),
            f"qemu+tls://{address}:{libvirt_host.TLS_PORT}/system?pkipath={libvirt_host.PKI}",
        ]


class Fleet:
    """The domains of a scenario. The caller must be in namespaces of its own."""

    def __init__(self, layout, scenario, isolated, cap):
        self._layout, self._guests = layout, scenario.guests
        with_tls = dataclasses.replace(scenario.libvirt, tls=True)
        scenario = dataclasses.replace(scenario, link=cap, libvirt=with_tls)
        self._cluster = cluster = Cluster(layout, scenario, isolated, False, False)
        self._counters = uplinks.open_counters(cluster.network)[1::2]  # into each rack
        for number, host in enumerate(cluster.libvirt_hosts):
            self._give_address(host, f"route{number}")
        configs.issue_certificates(layout, scenario, cluster.network.addresses)
        configs.write_specs(layout, scenario, witness=False)
        cluster.start_domains()
        qemu_guests.wait_until_working(layout, self._guests)
        cluster.guest_network.call_everyone()
        self._storage = Storage(cluster, cluster.network.addresses)
        self._away = {}  # the host of each guest that has left its own
        time.sleep(scenario.after)

    def _give_address(self, host, device):
        """Moves the host's address from where its gangwayd would be to where its libvirtd is."""
        network = self._cluster.network
        address, gateway = network.addresses[host.name], "169.254.0.1"
        network.site_of(host.name).batch("ip", [
            f"address del {address}/32 dev lo",
            f"link add {device} mtu {MTU} up type veth peer name rack mtu {MTU} netns {host.site.path}",
            f"address add {gateway}/32 dev {device}",
            f"route add {address}/32 dev {device}",
        ])  # fmt: skip
        host.site.batch("ip", [
            "link set rack up",
            f"address add {address}/32 dev rack",
            f"route add default via {gateway} dev rack onlink",
        ])  # fmt: skip
        with host.site.entered():
            Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 524288")

    def drain(self, settings):
        """Moves every guest to the other racks, or back if it is there.

        Returns figures as the lab's report has them.
        """
        cluster, guests = self._cluster, self._cluster.scenario.leaving()
        racks = [cluster.scenario.racks[rack].hosts for rack in cluster.scenario.destinations()]
        hosts = [host for row in itertools.zip_longest(*racks) for host in row if host]

        def move(numbered):
            number, guest = numbered
            source, destination = self._away.pop(guest.name, guest.host), guest.host
            if source == destination:
                destination = self._away[guest.name] = hosts[number % len(hosts)]
            address = cluster.network.addresses[destination]
            self._storage.prepare(guest, source, destination)
            # The host's `enter` script would add a dozen mounts to the time of each migration.
            beside = ("nsenter", "--mount", "--target", cluster.hosts[source].libvirt.pid())
            virsh = ("virsh", "--connect", "qemu:///system")
            linux.tool(*beside, *virsh, *settings.arguments(guest, address))
            return guest, source

        # The roles are mixed, so that the heavy writers do not all move at once, or last.
        order = sorted(guests, key=lambda guest: guest.number / guest.family.count)
        core_bytes = -sum(counter.read() for counter in self._counters)
        start = time.monotonic()
        left = linux.in_parallel(move, enumerate(order), settings.at_once)
        seconds = time.monotonic() - start
        core_bytes += sum(counter.read() for counter in self._counters)
        for guest, source in left:
            self._storage.remove(guest, source)
        logs = [read_lines(self._layout.guest_log(guest.name))[-2:] for guest in guests]
        return {
            "drain_seconds": seconds,
            "between_ns": [start * 1e9, (start + seconds) * 1e9],
            "settings": dataclasses.asdict(settings),
            "core_bytes": core_bytes,
            "pauses": [{"ms": (b["monotonic_ns"] - a["monotonic_ns"]) / 1e6} for a, b in logs],
        }

    def disk_bytes(self):
        """Before the first drain."""
        return local_disks.allocated_bytes(self._layout, self._cluster.scenario.leaving())

    def audit(self):
        proofs = qemu_guests.check_anew(self._layout, self._guests)
        violations = []
        for guest in self._guests:
            if not proofs.get(guest.name):
                violations.append(f"{guest.name} gave no proof, or one that fails")
            host = self._away.get(guest.name, guest.host)
            violations += disk_check.problems(self._layout, guest, host)
        return {"passed": not violations, "violations": violations}

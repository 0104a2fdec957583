"""Drains the lab's real guests with QEMU's own migration, and no Gangway.

QEMU gets every advantage that an administrator could give it. The uplink's own queue enforces the
cap, so that migrations share all of it. Socket buffers are small, so that they do not lengthen
pauses. The destinations' processes are started before the clock.
"""

import dataclasses
import json
import secrets
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gangway_lab import configs, linux, network, processes, qemu_guests, uplinks
from gangway_lab.layout import read_lines
from gangway_lab.guest_network import GuestNetwork


@dataclasses.dataclass(frozen=True)
class Settings:
    at_once: int
    channels: int = 0  # of multifd, with zstd and TLS; 0 leaves QEMU as it comes
    level: int = 1  # of zstd


class Qemu:
    def __init__(self, fleet, guest, host, incoming):
        layout, site = fleet.layout, fleet.network.site_of(host)
        vm = qemu_guests.definition(layout, fleet.scenario, guest, fleet.guest_network)
        ours, theirs = socket.socketpair()
        number = fleet.scenario.guests.index(guest)
        tap = f"tap{number}"
        words = [
            *("-nodefaults", "-display", "none", "-accel", "tcg"),
            *("-name", f"guest={guest.name},debug-threads=on"),
            *("-machine", "pc-i440fx-7.2,memory-backend=ram", "-global", "apic-common.vapic=false"),
            *("-object", f"memory-backend-ram,id=ram,size={guest.family.memory}"),
            *(
                "-chardev",
                f"socket,id=monitor,fd={theirs.fileno()}",
                "-mon",
                "monitor,mode=control",
            ),
            *("-chardev", f"file,id=console,append=on,path={vm['console_log']}"),
            *("-serial", "chardev:console"),
            *("-kernel", vm["kernel"], "-initrd", vm["initrd"], "-append", vm["command_line"]),
            *("-drive", f"if=virtio,format=raw,readonly=on,file={vm['disks'][0]['path']}"),
            *("-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"),
            *("-device", f"virtio-net-pci,netdev=net,romfile=,mac=52:54:00:00:00:{number:02x}"),
            # QEMU 7.2 accepts this as a parameter too, but then ignores it.
            *("-global", f"migration.multifd-zstd-level={fleet.settings.level}"),
            *(("-incoming", "defer") if incoming else ()),
        ]
        with site.entered(), theirs:
            self.process = subprocess.Popen(
                [layout.host(host).home / "qemu", *words], pass_fds=[theirs.fileno()]
            )
        self._monitor = ours.makefile("rw")
        self.execute("qmp_capabilities")
        site.batch("ip", [f"link set {tap} master {GuestNetwork.BRIDGE} up"])

    def execute(self, command, **arguments):
        arguments = {key.replace("_", "-"): value for key, value in arguments.items()}
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor)
        self._monitor.flush()
        while not {"return", "error"} & set(reply := json.loads(self._monitor.readline())):
            pass
        if "error" in reply:
            raise RuntimeError(f"{command}: {reply['error']}")
        return reply["return"]

    def configure(self, settings, keys, endpoint):
        if not settings.channels:
            return
        multifd = {"capability": "multifd", "state": True}
        self.execute("migrate-set-capabilities", capabilities=[multifd])
        self.execute("object-add", qom_type="tls-creds-psk", id="tls", dir=keys, endpoint=endpoint)
        self.execute(
            "migrate-set-parameters",
            tls_creds="tls",
            max_bandwidth=1 << 40,
            multifd_channels=settings.channels,
            multifd_compression="zstd",
        )

    def cpu_seconds(self):
        """Of all its threads but the one that runs the guest."""
        total = processes.cpu_seconds(self.process.pid)
        for cpu in self.execute("query-cpus-fast"):
            stat = Path(f"/proc/{self.process.pid}/task/{cpu['thread-id']}/schedstat")
            total -= int(stat.read_text().split()[0]) / 1e9
        return total


class Fleet:
    """The guests of a scenario with two racks. The caller must be in namespaces of its own."""

    def __init__(self, layout, scenario, cap, settings):
        self.layout, self.scenario, self.settings = layout, scenario, settings
        self.network = network.Network(dataclasses.replace(scenario, link=cap))
        self.guest_network = GuestNetwork(
            self.network, scenario.racks, [g.name for g in scenario.guests]
        )
        self._counters = uplinks.open_counters(self.network)[1::2]  # into each rack
        for rack in scenario.racks:
            with self.network.sites[rack].entered():
                Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 524288")
        for host in scenario.hosts():
            qemu_guests.write_launcher(layout, host)
        (layout.root / "keys.psk").write_text(f"qemu:{secrets.token_hex(32)}\n")
        configs.write_specs(layout, scenario, witness=False)
        self._copies = {g.name: Qemu(self, g, g.host, incoming=False) for g in scenario.guests}
        qemu_guests.wait_until_working(layout, scenario.guests)
        self.guest_network.call_everyone()
        time.sleep(scenario.after)

    def drain(self):
        """Moves every guest to the other rack, and returns figures as the lab's report has them."""
        guests, settings = self.scenario.guests, self.settings
        hosts = self.scenario.racks[self.scenario.destinations()[0]].hosts
        moves = linux.in_parallel(
            lambda i: self._prepare(guests[i], hosts[i % len(hosts)], 5000 + i, settings),
            range(len(guests)),
        )
        # The roles are mixed, so that the heavy writers do not all move at once, or last.
        order = sorted(range(len(guests)), key=lambda i: guests[i].number / guests[i].family.count)
        core_bytes = -sum(counter.read() for counter in self._counters)
        start = time.monotonic()
        with ThreadPoolExecutor(settings.at_once) as pool:
            deadline = start + self.scenario.deadline
            spent = list(pool.map(lambda i: self._move(*moves[i], deadline), order))
        seconds = time.monotonic() - start
        core_bytes += sum(counter.read() for counter in self._counters)

        logs = [read_lines(self.layout.guest_log(guest.name))[-2:] for guest in guests]
        pauses = [
            (log[1]["monotonic_ns"] - log[0]["monotonic_ns"]) / 1e6
            for log in logs
            if log[-1].get("loaded") and log[-1]["monotonic_ns"] > start * 1e9
        ]
        return {
            "drain_seconds": seconds if len(pauses) == len(guests) else None,
            "core_bytes": core_bytes,
            "pauses": [{"ms": ms} for ms in pauses],
            "cpu_seconds": sum(spent),
            "audit": {"passed": self._all_intact()},
        }

    def _prepare(self, guest, host, port, settings):
        source, destination = self._copies[guest.name], Qemu(self, guest, host, incoming=True)
        source.configure(settings, str(self.layout.root), "client")
        destination.configure(settings, str(self.layout.root), "server")
        uri = f"tcp:{self.network.addresses[host]}:{port}"
        destination.execute("migrate-incoming", uri=uri)
        return source, destination, uri

    def _move(self, source, destination, uri, deadline):
        """Returns the CPU time that it took."""
        before = source.cpu_seconds() + destination.cpu_seconds()
        if time.monotonic() < deadline:
            source.execute("migrate", uri=uri)
        while (status := source.execute("query-migrate").get("status")) != "completed":
            if status == "failed":
                raise RuntimeError(source.execute("query-migrate"))
            if time.monotonic() > deadline:
                return source.cpu_seconds() + destination.cpu_seconds() - before
            time.sleep(0.005)
        while not destination.execute("query-status")["running"]:
            time.sleep(0.002)
        spent = source.cpu_seconds() + destination.cpu_seconds() - before
        source.process.kill()
        return spent

    def _all_intact(self):
        guests = self.scenario.guests
        return len(qemu_guests.wait_for_checks(self.layout, guests)) == len(guests) and all(
            verdict == "ok"
            for guest in guests
            for _, verdict in qemu_guests.checks(self.layout, guest.name)
        )

"""The emulated network.

    rack r01 (10.1.x.x)                core                 rack r02 (10.2.x.x)
    hosts on lo -- uplink ======== rack1    rack2 ======== uplink -- hosts on lo
                                     |   |   |
                           control-1 (10.0.0.1), control-2, control-3

Each box is a network namespace, and each line a pair of veth devices. Both ends of an uplink have
an HTB queue that limits it to the scenario's link rate and counts migration apart from tenants.
"""

import contextlib
import itertools
import os
import random
import socket
import threading
from pathlib import Path

from . import linux
from .errors import LabError
from .scenario import CONTROL_HOSTS

MTU = 9000
UPLINK = "uplink"
CORE_ADDRESS = "10.255.0.1"
TENANT_SINK = "10.254.0.1"  # the core discards what is sent here
MIGRATION_CLASS = 0x1_0010  # 1:10
PORTS = {"host": 7420, "api": 7443, "store": 7379}
NAMES = Path("/run/netns")
_UNLIMITED = 10**11  # bits a second


class Namespace:
    def __init__(self):
        """Makes a new one, which lasts while this process or any program in it does."""
        with self._returning():
            linux.unshare(linux.NEW_NETWORK)
            self._descriptor = self._current()
            for name, value in (("ipv6/conf/default/disable_ipv6", 1), ("ipv4/ip_forward", 1)):
                with contextlib.suppress(FileNotFoundError):
                    Path("/proc/sys/net", name).write_text(str(value))
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self.name = self.path

    @contextlib.contextmanager
    def entered(self):
        """Sockets and programs that this thread makes meanwhile are in the namespace."""
        with self._returning():
            linux.enter_network(self._descriptor)
            yield

    def tool(self, *command, script=None):
        with self.entered():
            return linux.tool(*command, script=script)

    def batch(self, program, lines):
        self.tool(program, "-batch", "-", script="\n".join(lines) + "\n")

    def publish(self, name):
        """Lets `ip netns exec NAME` find it."""
        self.tool("ip", "netns", "attach", name, threading.get_native_id())
        self.name = name

    @staticmethod
    def _current():
        return os.open("/proc/thread-self/ns/net", os.O_RDONLY)

    @contextlib.contextmanager
    def _returning(self):
        home = self._current()
        try:
            yield
        finally:
            linux.enter_network(home)
            os.close(home)


def _shape(device, link):
    burst = max(link // 8 // 500, 2 * 65536)  # 2 ms of the link, and two offloaded packets
    limits = f"ceil {link} burst {burst} cburst {burst} quantum 65536"
    return [
        f"qdisc add dev {device} root handle 1: htb default 10",
        f"class add dev {device} parent 1: classid 1:1 htb rate {link} {limits}",
        f"class add dev {device} parent 1:1 classid 1:10 htb rate {link // 2} {limits}",
        f"class add dev {device} parent 1:1 classid 1:20 htb rate {link // 2} {limits}",
        f"qdisc add dev {device} parent 1:10 bfifo limit 256mb",
        f"qdisc add dev {device} parent 1:20 bfifo limit 16mb",
        f"filter add dev {device} parent 1: protocol ip u32 match ip dst {TENANT_SINK}/32 flowid 1:20",
    ]


def _narrowing(device, rate):
    """A queue of 50 ms, which drops what does not fit, as a switch's port does."""
    burst = max(rate // 8 // 500, 2 * 65536)
    return f"qdisc replace dev {device} root tbf rate {rate} burst {burst} latency 50ms"


def _diversion(devices, address, sent, received):
    """Leads a host's packets through those two devices, except for what it sends to itself."""
    lines = []
    for device in devices:
        for way, end, queue in (("egress", "src", sent), ("ingress", "dst", received)):
            rule = f"filter add dev {device} {way} protocol ip"
            lines += [
                f"{rule} prio 1 u32 match ip src {address}/32 match ip dst {address}/32 flowid :1",
                f"{rule} prio 2 u32 match ip {end} {address}/32"
                f" action mirred egress redirect dev {queue}",
            ]
    return [*(f"qdisc replace dev {device} clsact" for device in devices), *lines]


def probe():
    """Raises unless this process may build what Network builds."""
    trial = Namespace()
    trial.batch("ip", [f"link add {UPLINK} type veth"])
    trial.batch("tc", _shape(UPLINK, 10**9))


class Network:
    """The caller must already be in a network namespace of its own."""

    emulated = True
    ports = PORTS

    def __init__(self, scenario):
        self._scenario = scenario
        self._tables = itertools.count()
        self._link_queues = {}  # by host: its two devices
        self.addresses = {name: f"10.0.0.{index}" for index, name in enumerate(CONTROL_HOSTS, 1)}
        self.core = Namespace()
        self.sites = {name: Namespace() for name in (*CONTROL_HOSTS, *scenario.racks)}
        self.core_devices = {}
        links = {name: (f"control{index}", self.addresses[name], 32, [])
                 for index, name in enumerate(CONTROL_HOSTS, 1)}  # fmt: skip
        for index, rack in enumerate(scenario.racks.values(), 1):
            own = [f"10.{index}.{n // 250}.{n % 250 + 1}" for n in range(len(rack.hosts))]
            self.addresses.update(zip(rack.hosts, own))
            self.core_devices[rack.name] = f"rack{index}"
            links[rack.name] = (f"rack{index}", f"10.{index}.255.254", 16, own)
        self._build_core(links)
        linux.in_parallel(lambda name: self._build_site(name, *links[name]), links)

    def _build_core(self, links):
        lines = ["link set lo up", f"route add blackhole {TENANT_SINK}"]
        for name, (device, gateway, prefix, _) in links.items():
            subnet = gateway if prefix == 32 else gateway.replace("255.254", "0.0")
            lines += [
                f"link add {device} mtu {MTU} up type veth"
                f" peer name {UPLINK} mtu {MTU} netns {self.sites[name].path}",
                f"address add {CORE_ADDRESS}/32 dev {device}",
                f"route add {subnet}/{prefix} via {gateway} dev {device} onlink",
            ]
        self.core.batch("ip", lines)
        link = self._scenario.link
        self.core.batch("tc", [l for end in self.core_devices.values() for l in _shape(end, link)])

    def _build_site(self, name, _device, gateway, _prefix, addresses):
        site = self.sites[name]
        site.batch("ip", [
            f"link set lo mtu {MTU} up",
            f"link set {UPLINK} up",
            f"address add {gateway}/32 dev {UPLINK}",
            *(f"address add {address}/32 dev lo" for address in addresses),
            f"route add default via {CORE_ADDRESS} dev {UPLINK} onlink",
        ])  # fmt: skip
        if name in self._scenario.racks:
            site.batch("tc", _shape(UPLINK, self._scenario.link))

    def publish(self, prefix):
        sites = {"core": self.core, **self.sites}
        for name, site in sites.items():
            site.publish(f"{prefix}-{name}")

    def site_of(self, host):
        return self.sites[self._scenario.rack_of(host) or host]

    def cut(self, hosts, inbound):
        """Loses what these hosts send to all others and, if `inbound`, what is sent to them.

        Nothing answers for them, not even with a reset. Returns a function that mends the cut.
        """
        table = f"ip cut{next(self._tables)}"
        inside = "{ " + ", ".join(self.addresses[host] for host in hosts) + " }"
        sent = f"ip saddr {inside} ip daddr != {inside} drop"
        received = f"ip daddr {inside} ip saddr != {inside} drop" if inbound else ""
        rules = f"""table {table} {{
            chain arriving {{ type filter hook input priority 0; {sent}; {received}; }}
            chain leaving {{ type filter hook output priority 0; oifname {UPLINK} {sent}; }}
        }}"""
        sites = {self.site_of(host) for host in hosts}
        linux.in_parallel(lambda site: site.tool("nft", "-f", "-", script=rules), sites)
        return lambda: linux.in_parallel(
            lambda site: site.tool("nft", f"delete table {table}"), sites
        )

    def limit_link(self, host, rate):
        """Lets a host send and receive only so many bits a second. None lifts the limit."""
        site = self.site_of(host)
        if host not in self._link_queues:
            queues = [f"{way}{len(self._link_queues)}" for way in ("sent", "received")]
            site.batch("ip", [f"link add {queue} mtu {MTU} up type ifb" for queue in queues])
            site.batch("tc", _diversion(("lo", UPLINK), self.addresses[host], *queues))
            self._link_queues[host] = queues
        site.batch(
            "tc", [_narrowing(queue, rate or _UNLIMITED) for queue in self._link_queues[host]]
        )

    def drop_sockets(self, hosts):
        """A dead process's sockets go on sending what they hold. A host without power does not."""
        by_site = {}
        for host in hosts:
            by_site.setdefault(self.site_of(host), []).append(f"src {self.addresses[host]}")
        for site, sources in by_site.items():
            with contextlib.suppress(LabError):  # not every kernel can
                site.tool("ss", "--kill", "--tcp", "--numeric", " or ".join(sources))


class Here:
    """Stands in for a Namespace."""

    name = ""
    entered = contextlib.nullcontext


class Loopback:
    """Stands in for Network where namespaces are refused. It limits, counts and cuts nothing."""

    emulated = False
    core = Here()
    core_devices = {}

    def __init__(self, scenario):
        hosts = (*CONTROL_HOSTS, *scenario.hosts())
        self.addresses = {name: f"127.1.{n // 250}.{n % 250 + 1}" for n, name in enumerate(hosts)}
        self._claim = socket.socket()  # keeps other labs off this block of ports
        for first in random.sample(range(10_000, 30_000, 8), 100):
            with contextlib.suppress(OSError):
                self._claim.bind(("127.0.0.1", first))
                break
        self.ports = {"host": first + 1, "api": first + 2, "store": first + 3}

    def site_of(self, _host):
        return self.core

    def cut(self, _hosts, inbound):
        return lambda: None

    def drop_sockets(self, _hosts):
        pass

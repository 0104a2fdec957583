"""The real guests' own network, and a client on it that never hangs up.

Each rack has a bridge, joined to the client's by a link that is not the rack's uplink. Each libvirt
host has a namespace and a bridge of its own on that, or the hosts would give their taps one name.
"""

import ipaddress
import itertools
import os
import socket
import threading
import time

from .network import Namespace

_NETWORK = ipaddress.ip_network("172.16.0.0/16")
_ECHO_PORT = 7
# Seconds, which must outlast TCP's backing off during a long pause.
_TIMEOUT = int(os.environ.get("GANGWAY_LAB_ECHO_SECONDS", 120))


class GuestNetwork:
    BRIDGE = "guests"

    @staticmethod
    def available(network):
        return network.emulated and os.access("/dev/net/tun", os.R_OK | os.W_OK)

    def __init__(self, network, racks, names):
        own, *others = (
            f"{address}/{_NETWORK.prefixlen}"
            for address in itertools.islice(_NETWORK.hosts(), len(names) + 1)
        )
        self.addresses = dict(zip(names, others))
        self._calls = {}
        self._hosts = itertools.count()
        self._site = Namespace()
        bridge = f"link add name {self.BRIDGE} up type bridge"
        self._site.batch("ip", [bridge, f"address add {own} dev {self.BRIDGE}"])
        for index, rack in enumerate(racks):
            site = network.sites[rack]
            link = f"link add name rack{index} master {self.BRIDGE} up type veth"
            self._site.batch("ip", [f"{link} peer name street netns {site.path}"])
            site.batch("ip", [bridge, f"link set street master {self.BRIDGE} up"])

    def add_host(self, rack_site, macvtap):
        """Returns the namespace for a libvirt host's domains."""
        site, number = Namespace(), next(self._hosts)
        if macvtap:
            # A macvtap's file is named after its index, and the lab's hosts share one /dev.
            site.batch("ip", ["link add type veth"] * 20 * (number + 1))
        link = f"link add name host{number} master {self.BRIDGE} up type veth"
        rack_site.batch("ip", [f"{link} peer name street netns {site.path}"])
        bridge = f"link add name {self.BRIDGE} up type bridge"
        site.batch("ip", ["link set lo up", bridge, f"link set street master {self.BRIDGE} up"])
        return site

    def call_everyone(self):
        for name, address in self.addresses.items():
            with self._site.entered():
                endpoint = (address.partition("/")[0], _ECHO_PORT)
                self._calls[name] = _Call(socket.create_connection(endpoint, _TIMEOUT))

    def is_kept(self, name):
        """Whether the first connection to that guest still works, and has never lost a byte."""
        call = self._calls[name]
        echoes = call.echoes
        while call.is_alive() and call.echoes < echoes + 2:
            time.sleep(0.01)
        return call.is_alive()


class _Call(threading.Thread):
    """Has numbered lines echoed, until one is not."""

    def __init__(self, connection):
        super().__init__(daemon=True)
        self._connection = connection
        self.echoes = 0
        self.start()

    def run(self):
        try:
            with self._connection, self._connection.makefile("rb") as replies:
                while True:
                    line = b"%d\n" % self.echoes
                    self._connection.sendall(line)
                    if replies.readline() != line:
                        return
                    self.echoes += 1
                    time.sleep(0.05)
        except OSError:
            return

"""Samples the kernel's count of migration bytes on every uplink.

The counters are those of an HTB class. Unlike a device's, they include the Ethernet, IP and TCP
headers of every segment of an offloaded packet.

The file is rows of native 64-bit integers: a clock reading, and then for each counter its value and
another clock reading. So each value is known to have been read between the two readings beside it.
"""

import array
import contextlib
import os
import socket
import struct
import time

from . import linux
from .network import MIGRATION_CLASS, UPLINK

DIRECTIONS = ("out", "in")
# A hundred periods are just under a second, so a hundred samples apart is a window that counts.
_PERIOD_NS = 9_990_000

_GET_CLASS = 42
_REQUEST_AND_ECHO = 0x9
_ATTRIBUTES_AT = 36  # after nlmsghdr and tcmsg
_STATISTICS = 3  # TCA_STATS, which begins with the bytes sent


class Counter:
    def __init__(self, namespace, device):
        with namespace.entered():
            self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
            index = socket.if_nametoindex(device)
        header = struct.pack("IHHII", _ATTRIBUTES_AT, _GET_CLASS, _REQUEST_AND_ECHO, 0, 0)
        self._request = header + struct.pack("IiIII", 0, index, MIGRATION_CLASS, 0, 0)

    def read(self):
        self._socket.send(self._request)
        statistics = linux.netlink_attribute(self._socket.recv(4096), _ATTRIBUTES_AT, _STATISTICS)
        return struct.unpack_from("Q", statistics)[0]


def open_counters(network):
    """Out and then in, for each rack in the scenario's order."""
    return [
        counter
        for rack, device in network.core_devices.items()
        for counter in (Counter(network.sites[rack], UPLINK), Counter(network.core, device))
    ]


def sample_forever(counters, file, period_ns=_PERIOD_NS, clock=time.monotonic_ns):
    """Whenever `clock` is at a multiple of the period."""
    with contextlib.suppress(OSError):  # wider brackets only make the peak less exact
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    with open(file, "ab", buffering=0) as output:
        while True:
            row = array.array("q", [time.monotonic_ns()])
            for counter in counters:
                row.append(counter.read())
                row.append(time.monotonic_ns())
            output.write(row)
            time.sleep((period_ns - clock() % period_ns) / 1e9)

"""Tenants' traffic: a steady stream of UDP out of each drained rack, which the core discards."""

import contextlib
import socket
import time

from .network import MTU, TENANT_SINK

_UDP_SEGMENT = 103
_SEGMENTS = 7  # in one system call; the kernel carries them as one packet, which is what is cheap
_PAYLOAD = MTU - 28
_TICK = 0.002


def open_sockets(network, racks):
    sockets = []
    for rack in racks:
        with network.sites[rack].entered():
            sender = socket.socket(type=socket.SOCK_DGRAM)
        sender.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, _PAYLOAD)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        sender.setblocking(False)
        sender.connect((TENANT_SINK, 9))
        sockets.append(sender)
    return sockets


def send_forever(sockets, bits_per_second):
    data = bytes(_SEGMENTS * _PAYLOAD)
    gap = _SEGMENTS * MTU * 8 / bits_per_second
    due = time.monotonic()
    while True:
        time.sleep(_TICK)
        now = time.monotonic()
        due = max(due, now - 10 * _TICK - gap)  # after a stall, do not catch up in one burst
        while due < now:
            due += gap
            for sender in sockets:
                with contextlib.suppress(OSError):  # a full queue or a partition loses it
                    sender.send(data)

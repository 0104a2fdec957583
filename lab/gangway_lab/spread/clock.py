"""One clock for all machines: the first control host's time of day.

It tells the time to whoever asks over UDP. Each machine notes in its events how its own monotonic
clock differs, and its logs are converted when they are packed.
"""

import bisect
import contextlib
import socket
import struct
import time

from ..scenario import CONTROL_HOSTS

_PORT = 7400
_TIME = struct.Struct("<q")


def tell_forever(addresses):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((addresses[CONTROL_HOSTS[0]], _PORT))
        while True:
            with contextlib.suppress(OSError):
                question, asker = server.recvfrom(_TIME.size)
                server.sendto(question + _TIME.pack(time.time_ns()), asker)


def note(events, addresses):
    """Returns what to add to this machine's monotonic clock. Unanswered, it trusts its own day."""
    readings = []
    with socket.socket(type=socket.SOCK_DGRAM) as asker, contextlib.suppress(OSError):
        asker.settimeout(0.2)
        asker.connect((addresses[CONTROL_HOSTS[0]], _PORT))
        for _ in range(4):
            asker.send(_TIME.pack(time.monotonic_ns()))
            sent, told = struct.unpack("<qq", asker.recv(2 * _TIME.size))
            half = (time.monotonic_ns() - sent) // 2
            readings.append((half, told - sent - half))
    error, offset = min(readings, default=(None, time.time_ns() - time.monotonic_ns()))
    events.add("clock", offset_ns=offset, error_ns=error)
    return offset


class Converter:
    """From one machine's monotonic clock to the common one, by the best readings near in time."""

    def __init__(self, events):
        readings = [event for event in events if event["event"] == "clock"]
        if answered := [event for event in readings if event["error_ns"] is not None]:
            best = min(event["error_ns"] for event in answered)
            readings = [event for event in answered if event["error_ns"] <= 2 * best + 500_000]
        self._times = [event["ns"] for event in readings]
        self._offsets = [event["offset_ns"] for event in readings]
        self.error_ns = max((event["error_ns"] for event in readings)) if answered else None

    def __call__(self, ns):
        later = bisect.bisect(self._times, ns)
        if later in (0, len(self._times)):
            return ns + self._offsets[min(later, len(self._times) - 1)]
        (t0, t1), (o0, o1) = (each[later - 1 : later + 1] for each in (self._times, self._offsets))
        return ns + o0 + (o1 - o0) * (ns - t0) // (t1 - t0)

"""`gangway-lab probe`: what these machines can carry with no migrator.

Every host of the drained racks sends plain TCP to every destination host. Each of those passes what
it receives on to the next host of its rack, as a vault's log goes to its mirror. A host with
libvirt does not, since a domain's pages have no mirror.
"""

import contextlib
import json
import socket
import tempfile
import threading
import time
from pathlib import Path

from .. import limits, linux
from ..units import GIB, MIB
from .plan import Plan

_CORE_PORT, _MIRROR_PORT = 7401, 7402
_MIN_STREAMS = 8  # from one source
_SECONDS = 12
_BLOCK = MIB


def probe(arguments):
    plan = Plan(arguments.dir)
    scenario, name = plan.scenario, list(plan.addresses)[arguments.index]
    rack = scenario.rack_of(name)
    figures = {"host": name}
    if rack in scenario.drained:
        figures["sent"] = _send(plan, arguments.at)
    elif rack in scenario.destinations():
        figures["received"] = _receive(plan, name, arguments.at)
        linux.unshare(linux.NEW_MOUNTS)
        with tempfile.TemporaryDirectory(dir=arguments.data) as folder:
            figures["disk"] = limits.disk(Path(folder), 2 * GIB)
            figures["first_touch"] = limits.first_touch(Path(folder, "memory"), 4 * GIB)
    print(json.dumps(figures))
    return 0


def _in_thread(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _measure(counts, start):
    """Leaves out the first and the last seconds, in which not all streams run."""
    time.sleep(max(0, start + 3 - time.time()))
    before, began = sum(counts.values()), time.monotonic()
    time.sleep(_SECONDS - 4)
    rate = (sum(counts.values()) - before) / (time.monotonic() - began)
    time.sleep(1)
    return rate


def _send(plan, start):
    racks, counts = plan.scenario.racks, {}
    hosts = [host for rack in plan.scenario.destinations() for host in racks[rack].hosts]

    def stream(number, host):
        block = bytes(_BLOCK)
        time.sleep(max(0, start + 1 - time.time()))
        with contextlib.suppress(OSError):
            connection = socket.create_connection((plan.addresses[host], _CORE_PORT))
            while True:
                counts[number] += connection.send(block)

    for number, host in enumerate(hosts * -(-_MIN_STREAMS // len(hosts))):
        counts[number] = 0
        _in_thread(stream, number, host)
    return _measure(counts, start)


def _receive(plan, name, start):
    hosts, counts = plan.scenario.racks[plan.scenario.rack_of(name)].hosts, {}
    mirror = plan.addresses[hosts[(hosts.index(name) + 1) % len(hosts)]]
    has_mirror = not plan.scenario.racks[plan.scenario.rack_of(name)].libvirt

    def discard(connection):
        block = bytearray(_BLOCK)
        with contextlib.suppress(OSError):
            while connection.recv_into(block):
                pass

    def pass_on(connection):
        block = memoryview(bytearray(_BLOCK))
        with contextlib.suppress(OSError):
            onward = has_mirror and socket.create_connection((mirror, _MIRROR_PORT))
            while size := connection.recv_into(block):
                if onward:
                    onward.sendall(block[:size])
                counts[connection] = counts.get(connection, 0) + size

    def serve(port, handle):
        server = socket.create_server((plan.addresses[name], port), backlog=1024)
        while True:
            _in_thread(handle, server.accept()[0])

    _in_thread(serve, _CORE_PORT, pass_on)
    _in_thread(serve, _MIRROR_PORT, discard)
    return _measure(counts, start)

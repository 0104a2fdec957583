#!/usr/bin/python3
"""Prints, as JSON, the bytes a second that this machine can do of each thing that a drain needs."""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "lab"))

from gangway_lab import isolation, network, scenario as scenarios
from gangway_lab.limits import CHUNK, disk, first_touch, rate, repeat

STREAMS = 8


def between_racks(scenario):
    """Plain TCP over the scenario's uplinks."""
    racks = network.Network(scenario)
    source, destination = scenario.hosts()[0], scenario.hosts()[-1]
    with racks.site_of(destination).entered():
        server = socket.create_server((racks.addresses[destination], 0))
    with racks.site_of(source).entered():
        senders = [socket.create_connection(server.getsockname()) for _ in range(STREAMS)]
    receivers = [server.accept()[0] for _ in senders]

    def stream(end):
        block, received = bytearray(CHUNK), 0
        if end in senders:
            repeat(lambda: end.send(block), 3)
            end.shutdown(socket.SHUT_WR)
        while end in receivers and (count := end.recv_into(block)):
            received += count
        return received

    return rate(stream, senders + receivers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="gives the network and the amount of memory")
    scenario = scenarios.load(parser.parse_args().scenario)
    if not isolation.enter(private_mounts=True).namespaces:
        sys.exit("this machine refuses namespaces")
    memory = sum(guest.family.memory for guest in scenario.leaving())
    with tempfile.TemporaryDirectory(dir=os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")) as name:
        rates = {
            "cap": scenario.cap / 8,
            "network": between_racks(scenario),
            "first_touch": first_touch(Path(name, "memory"), memory),
            "hash_and_compress": int(
                subprocess.check_output(ROOT / "build/bin/bench-hash-and-compress")
            ),
            "disk": disk(Path(name), memory // 2),
        }
    print(json.dumps(rates))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Prints, as JSON, the bytes a second that this machine can do of each thing that a drain needs."""

import argparse
import json
import mmap
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "lab"))

from gangway_lab import isolation, linux, network, scenario as scenarios
from gangway_lab.units import MIB

CHUNK = 4 * MIB
WRITERS = 8
STREAMS = 8
POPULATE_WRITE = 23  # for madvise


def rate(work, items):
    """Runs `work`, which returns a number of bytes, on each item in a process of its own."""
    total = multiprocessing.Value("q")

    def count(item):
        done = work(item)
        with total.get_lock():
            total.value += done

    workers = [multiprocessing.Process(target=count, args=(item,)) for item in items]
    begin = time.monotonic()
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        sys.exit(f"{work.__name__} failed")
    return total.value / (time.monotonic() - begin)


def repeat(step, seconds, at_most=float("inf")):
    done, end = 0, time.monotonic() + seconds
    while time.monotonic() < end and done < at_most:
        done += step()
    return done


def disk(folder, size):
    """Direct writes to reserved space, as the vault's are, with one sync at the end."""

    def write(number):
        block = mmap.mmap(-1, CHUNK)
        block.write(os.urandom(CHUNK))
        file = os.open(folder / f"file-{number}", os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        os.posix_fallocate(file, 0, size // WRITERS)
        done = repeat(lambda: os.write(file, block), 15, size // WRITERS)
        os.fdatasync(file)
        return done

    return rate(write, range(WRITERS))


def first_touch(folder, size):
    """On all cores, in a tmpfs like the one that holds the lab's guests."""
    share = size // linux.cores() // CHUNK * CHUNK

    def touch(number):
        file = os.open(folder / str(number), os.O_CREAT | os.O_RDWR)
        os.ftruncate(file, share)
        mmap.mmap(file, share).madvise(POPULATE_WRITE)
        return share

    isolation.provide_memory(folder, may_mount=True)
    try:
        return rate(touch, range(linux.cores()))
    finally:
        linux.unmount(folder)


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

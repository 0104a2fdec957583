"""Anybody who can reach a daemon's port, with no certificate, keeps 512 connections open and sends
nothing. The daemon then drops every new connection, from any address. With --control it keeps
100.
"""

# Open: expected to fail until this defect is fixed.

import json
import resource
import selectors
import socket
import sys
import threading
import time

from common import ask, attempt, lab_up
from harness import scenario, vms
from hostile import judge


def main():
    with lab_up(scenario(vms(count=2), hosts=(1, 2)), "--loopback") as lab:
        port = json.loads(lab.layout.description.read_text())["ports"]["host"]
        count, over = 100 if "--control" in sys.argv else 520, threading.Event()

        def hold(host):
            held = selectors.DefaultSelector()
            while not over.is_set():
                while len(held.get_map()) < count:
                    held.register(
                        socket.create_connection(
                            (hosts[host]["address"], port), source_address=("127.99.0.1", 0)
                        ),
                        selectors.EVENT_READ,
                    )
                time.sleep(0.02)
                for key, _ in held.select(0):
                    held.unregister(key.fileobj), key.fileobj.close()

        resource.setrlimit(
            resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
        )
        hosts = lab.hosts()
        for host in ("r02-h01", "r02-h02"):
            threading.Thread(target=hold, args=[host], daemon=True).start()
        time.sleep(2)
        began = time.monotonic()
        status, said = attempt(lab, "drain", "r01", "--max-pause", "60s", timeout=60)
        took = time.monotonic() - began
        over.set()
        print(*said.strip().splitlines()[-3:], sep="\n")
        aborts = ask(lab, "drains", "list")[-1]["moves"]["aborted"]
        return (
            status != 0 or aborts > 2,
            f"with {count} silent connections to each destination, {aborts} moves were aborted, and the drain {'ended' if status == 0 else 'had not ended'} after {took:.0f} s",
        )


judge(main)

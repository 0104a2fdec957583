"""The store is down, and a domain is stopped while libvirtd's list, which still has it running, is on
its way to the daemon. The note of that stop must stay, or a loss of power has it booted again.
With `control`, no list is held up."""

# Breaks: H1 H4

import contextlib
import socket
import sys
import threading
import time

from harness import wait_for
from small import A, CONTROL, reconfigure, run


class Relay:
    """Passes libvirt's socket on, and can hold up a reply that names both domains."""

    def __init__(self, path, target):
        self.listener = socket.create_server(str(path), family=socket.AF_UNIX)
        self.target = str(target)
        self.open, self.holds = threading.Event(), threading.Event()
        self.open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client, server = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            server.connect(self.target)
            for ends in ((client, server), (server, client)):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"first" in data and b"second" in data and not self.open.is_set():
                    self.holds.set()
                    self.open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def case(lab, fleet):
    files, path = lab.layout.host(A), lab.folder / "relay"
    relay = Relay(path, files.libvirt_run / "libvirt/libvirt-sock")
    uri = f"qemu+unix:///system?socket={path}"
    reconfigure(lab, [A], lambda config: config["guests"].update(libvirt_uri=uri))
    domain = fleet.start(A, "first")
    fleet.start(A, "second")
    fleet.wait_until_listed({"first": A, "second": A})
    for host in CONTROL:
        lab.command("strike", "power-loss", host)
    if "control" not in sys.argv:
        relay.open.clear()
        wait_for(relay.holds.is_set)
    domain.destroy()
    note = files.libvirt / f"etc/gangway/{domain.UUIDString()}.stopped"
    wait_for(note.exists)
    relay.open.set()
    until = time.monotonic() + 2  # the daemon's next list is half a second later
    while time.monotonic() < until:
        if not note.exists():
            return True, "the daemon has removed the note of the stop"
        time.sleep(0.005)
    return False, "the note of the stop has stayed"


run(case)

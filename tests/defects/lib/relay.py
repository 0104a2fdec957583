"""Stands between a daemon and its libvirtd."""

import contextlib
import socket
import threading

from small import reconfigure


class Relay:
    """Passes the bytes on. `before(data)` is called first, in either direction, and may wait."""

    def __init__(self, lab, host, before):
        path = lab.folder / f"relay-{host}"
        self.listener = socket.create_server(str(path), family=socket.AF_UNIX)
        self.target = str(lab.layout.host(host).libvirt_run / "libvirt/libvirt-sock")
        self.before = before
        threading.Thread(target=self.accept, daemon=True).start()
        uri = f"qemu+unix:///system?socket={path}"
        reconfigure(lab, [host], lambda config: config["guests"].update(libvirt_uri=uri))

    def accept(self):
        while True:
            client, server = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            server.connect(self.target)
            for ends in ((client, server), (server, client)):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.before(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

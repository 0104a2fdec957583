"""Stands between a control host and its etcd, on loopback."""

import contextlib
import socket
import ssl
import threading
import tomllib

from gangway_lab import tables


class Relay:
    """Restarts that daemon behind it. It keeps the requests that are `wanted` while `holds`."""

    def __init__(self, site, name, wanted):
        self.ip, tls, self.wanted = site.ip[name], site.tls(name), wanted
        self.holds, self.held = False, []
        self.server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.client = ssl.create_default_context(cafile=tls["authority"])
        for context in (self.server, self.client):
            context.load_cert_chain(tls["certificate"], tls["key"])
        self.listener = socket.create_server((self.ip, 7479))
        threading.Thread(target=self.accept, daemon=True).start()
        daemon = site.running[name].pop()
        daemon.kill(), daemon.wait()
        config = tomllib.loads((site.folder / f"{name}.toml").read_text())
        config["store"] = {"external": True, "members": {name: f"{self.ip}:7479"}}
        (site.folder / "relayed.toml").write_text(tables.dumps(config))
        site._spawn(name, name, "--config", site.folder / "relayed.toml")

    def accept(self):
        while True:
            link = self.listener.accept()[0]
            threading.Thread(target=self.serve, args=(link,), daemon=True).start()

    def connect(self):
        link = socket.create_connection((self.ip, 7379))
        return self.client.wrap_socket(link, server_hostname=self.ip)

    def serve(self, link):
        with contextlib.suppress(OSError), self.connect() as etcd:
            link = self.server.wrap_socket(link, server_side=True)
            requests = link.makefile("rb")
            while request := requests.readline():
                length = 0
                while (line := requests.readline()).strip():
                    request += line
                    if line.lower().startswith(b"content-length:"):
                        length = int(line.split(b":")[1])
                request += line + requests.read(length)
                if self.holds and self.wanted(request):
                    self.held.append(request)
                    continue
                etcd.sendall(request)
                self.pass_reply(etcd.makefile("rb"), link)

    @staticmethod
    def pass_reply(replies, link):
        head, length = b"", None
        while (line := replies.readline()).strip():
            head += line
            if line.lower().startswith(b"content-length:"):
                length = int(line.split(b":")[1])
        link.sendall(head + line + replies.read(length or 0))
        while length is None:  # it comes in chunks
            line = replies.readline()
            size = int(line.strip() or b"0", 16)
            link.sendall(line + replies.read(size + 2))
            if size == 0:
                return

    def deliver(self):
        with self.connect() as etcd:
            etcd.sendall(self.held[0])
            assert b" 200 " in etcd.recv(100)

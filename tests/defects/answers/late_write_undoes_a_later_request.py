"""The write of an `uncordon` is held up on its way to the store, and the request fails. A `cordon` is
then acknowledged. The write arrives, and the host takes guests again. With `control` it never arrives.
It also checks that a result which cannot be printed is an error.
"""

# Breaks: B3, E3, F1

import base64
import contextlib
import socket
import ssl
import subprocess
import threading
import tomllib

from common import json_in
from gangway_lab import tables
from harness import BIN
from ops import WITH_TRIGGER, Site, judge, within

NAME = "control-1"
KEY = base64.b64encode(b"/gangway/places/edge")


class Relay:
    """Stands between the control host and etcd, on loopback. It keeps requests about KEY while `holds`."""

    def __init__(self, site):
        self.ip, tls = site.ip[NAME], site.tls(NAME)
        self.holds, self.held = False, []
        self.server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.client = ssl.create_default_context(cafile=tls["authority"])
        for context in (self.server, self.client):
            context.load_cert_chain(tls["certificate"], tls["key"])
        self.listener = socket.create_server((self.ip, 7479))
        threading.Thread(target=self.accept, daemon=True).start()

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
                if self.holds and KEY in request:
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


def case():
    with Site() as site:
        site.start(NAME, [NAME])
        assert within(60, site.serves)
        relay = Relay(site)
        daemon = site.running[NAME].pop()
        daemon.kill(), daemon.wait()
        config = tomllib.loads((site.folder / f"{NAME}.toml").read_text())
        config["store"] = {"external": True, "members": {NAME: f"{relay.ip}:7479"}}
        (site.folder / "relayed.toml").write_text(tables.dumps(config))
        site._spawn(NAME, NAME, "--config", site.folder / "relayed.toml")
        site.start_host(NAME, [NAME])
        assert within(60, lambda: site.gangway("cordon", "edge")[0] == 0)

        relay.holds = True
        command = [BIN / "gangway", "--config", site.folder / "client.toml"]
        abandoned = subprocess.Popen([*command, "uncordon", "edge"])
        is_held = within(30, lambda: relay.held)
        abandoned.kill(), abandoned.wait()
        assert is_held
        assert site.gangway("cordon", "edge")[0] == 0
        if WITH_TRIGGER:
            relay.deliver()
        (rack,) = json_in(site.gangway("status", "--json")[1])["racks"]
        (host,) = json_in(site.gangway("host", "list", "--json")[1])
        with open("/dev/full", "w") as full:
            status = subprocess.run([*command, "vm", "list", "--json"], stdout=full).returncode
        is_cordoned = rack["cordoned"] and host["cordoned"]
        verdict = f"cordoned: {is_cordoned}; a list to a full disk exits with {status}"
        return not is_cordoned or status != 1, verdict


judge(case)

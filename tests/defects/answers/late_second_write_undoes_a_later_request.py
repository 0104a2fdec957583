"""`uncordon HOST RACK` is abandoned while its first write is slow. A `cordon RACK` is then made, and waits for
that write alone. The first request's second write is held up and times out, the `cordon` finds nothing to
write and is acknowledged, and that write arrives. With `control` it never arrives.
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
FIRST_KEY = base64.b64encode(b"/gangway/places/control-1")


class Relay:
    """Stands between the control host and etcd, on loopback. It keeps requests about KEY while `holds`."""

    def __init__(self, site):
        self.ip, tls = site.ip[NAME], site.tls(NAME)
        self.holds, self.held = False, []
        self.first_is_here, self.first_may_go = threading.Event(), threading.Event()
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
                if self.holds and FIRST_KEY in request:
                    self.first_is_here.set()
                    self.first_may_go.wait()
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


def hold_the_second_write(site, relay):
    """False if there was none, since the first was held for longer than the daemon waits: 3 s."""
    relay.holds = False
    assert within(60, lambda: site.gangway("cordon", NAME, "edge")[0] == 0)
    relay.first_is_here.clear(), relay.first_may_go.clear()
    relay.holds = True
    command = [BIN / "gangway", "--config", site.folder / "client.toml"]
    abandoned = subprocess.Popen([*command, "uncordon", NAME, "edge"])
    assert relay.first_is_here.wait(120)
    abandoned.kill(), abandoned.wait()
    later = subprocess.Popen([*command, "cordon", "edge"])
    # Nothing shows from outside that it has arrived, except that it waits.
    has_waited = not within(1, lambda: later.poll() is not None)
    relay.first_may_go.set()
    assert later.wait(120) == 0 and (has_waited or not relay.held)
    return bool(relay.held)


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
        assert within(300, lambda: hold_the_second_write(site, relay))
        if WITH_TRIGGER:
            relay.deliver()
        (rack,) = json_in(site.gangway("status", "--json")[1])["racks"]
        return not rack["cordoned"], f"after the acknowledged cordon, cordoned: {rack['cordoned']}"


judge(case)

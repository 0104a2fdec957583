"""Holds each kind of connection open, while the certificate that made it stops being valid."""

import http.client
import itertools
import os
import socket
import ssl
import struct
import subprocess
import time

from loopback_site import AUTHORITY, BOTH_ENDS, OwnAuthority, call
from ops import CLOCK_SHIM
from peer import Peer, Refusal
from restore_lab import Bug, within

USUAL_LIFE = 30 * 24 * 3600  # openssl's
# The role that may connect, the machine and its port.
KINDS = {
    "a control daemon": ("host", "c1", 7420),
    "a host's daemon": ("host", "h1", 7420),
    "the API": ("admin", "c1", 7443),
    "a supervisor": ("control", "c1", 7381),
    "etcd's port for clients": ("control", "c1", 7379),
    "etcd's port for peers": ("control", "c1", 7380),
}
OF_ETCD = [kind for kind in KINDS if kind.startswith("etcd")]
OF_DAEMONS = [kind for kind in KINDS if kind not in OF_ETCD]


class Authority(OwnAuthority):
    """Its intermediate for control hosts is "control-ca"."""

    life = USUAL_LIFE  # seconds, of what it signs next

    def __init__(self, folder):
        self.shim, self.clock = folder.with_name("clock.so"), folder.with_name("clock")
        command = ["cc", "-shared", "-fPIC", "-o", self.shim, "-x", "c", "-"]
        subprocess.run(command, input=CLOCK_SHIM, text=True, check=True)
        self.revoked, self.numbers = [], itertools.count()
        super().__init__(folder)
        self.issue("control-ca", "/CN=Control", "ca", AUTHORITY)

    def openssl(self, *words):
        self.clock.write_bytes(struct.pack("q", self.life - USUAL_LIFE))
        env = os.environ | {"LD_PRELOAD": str(self.shim), "CLOCK_FILE": str(self.clock)}
        return subprocess.check_output(
            ["openssl", *words], cwd=self.folder, env=env, text=True, stderr=subprocess.DEVNULL
        )

    def certify(self, name, role, ip="127.0.0.1", signer="ca", life=USUAL_LIFE):
        signer = "control-ca" if role == "control" else signer
        subject = "/L=r01" * (role == "host") + f"/OU={role}/CN={name}"
        chain, self.life = [signer] * (signer != "ca"), life
        self.issue(name, subject, signer, BOTH_ENDS, f"subjectAltName=IP:{ip}", chain=chain)
        self.life = USUAL_LIFE
        return name

    def new_holders(self, **how):
        """A name for each role."""
        roles = "host", "admin", "control"
        return {role: self.certify(f"{role}-{next(self.numbers)}", role, **how) for role in roles}


class Daemon(Peer):
    def __init__(self, context, address):
        self._greet(context.wrap_socket(socket.create_connection(address, 30)))

    def is_open(self):
        try:
            self.call("TestPacket", "TestPacket")
        except Refusal:
            pass
        except (OSError, EOFError, AssertionError):
            return False
        return True


class Https(http.client.HTTPSConnection):
    auto_open = False

    def __init__(self, context, address):
        super().__init__(*address, context=context, timeout=30)
        self.connect()

    def is_open(self):
        route = "GET /healthz" if self.port == 7443 else "GET /version"
        return call(self, route)[0] not in (None, 403)


def set_up(site, controls):
    own = Authority(site.pki)
    for name in controls:
        own.certify(name, "control", site.ip(name))
    own.certify("ada", "admin")
    own.certify("h1", "host")
    (site.pki / "revoked.pem").write_text(own.list_of("ca"))
    site.start_controls(*controls)
    site.start_host("h1", controls)
    assert within(90, lambda: "live" in site.gangway("host", "list").stdout)
    return own


def hold(site, holders, kinds=KINDS):
    """Returns a connection of each kind, or nothing unless all work."""
    held = {}
    for kind in kinds:
        role, machine, port = KINDS[kind]
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(*(site.pki / f"{holders[role]}.{end}" for end in ("pem", "key")))
        try:
            held[kind] = (Daemon if port in (7420, 7381) else Https)(
                context, (site.ip(machine), port)
            )
        except (OSError, EOFError, AssertionError):
            return None
    return held if all(each.is_open() for each in held.values()) else None


def hold_until_expiry(site, certify, kinds):
    """certify(life) returns the holders. A slow machine needs a longer life to connect in time."""
    for life in 5, 15, 45, 135:
        holders, expiry = certify(life), time.monotonic() + life
        if held := within(life / 2, lambda: hold(site, holders, kinds)):
            return held, expiry
    raise AssertionError("no connection could be made")


def revoke(site, own, *names):
    own.revoked += names
    site.put_everywhere("revoked.pem", own.list_of("ca", *own.revoked))


def expect_end(held, change, since=0.0):
    """It uses them all the time, since an idle one would end by itself."""
    still_open = lambda: [kind for kind, each in held.items() if each.is_open()]
    if not within(max(since - time.monotonic(), 0) + 45, lambda: not still_open()):
        raise Bug(f"45 s after {change}, connections are open to {', '.join(still_open())}")


def expect_service(site):
    if not within(
        90, lambda: site.gangway("group", "set", "db", "--max-moving", "1").returncode == 0
    ):
        raise Bug("the valid certificates no longer work")

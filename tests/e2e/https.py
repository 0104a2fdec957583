"""The HTTPS API as a script or a browser would use it, without `gangway`."""

import http.client
import json
import ssl
import tomllib
from pathlib import Path

from harness import execute, wait_for

# Replies may gain fields in later releases. But this one's must have only those that are described.
EXACT_OPENAPI = json.loads(
    (Path(__file__).resolve().parents[2] / "docs/openapi.json").read_text(),
    object_hook=lambda o: o | {"additionalProperties": False} if "properties" in o else o,
)


def issue(lab, role, name, *options):
    execute("gangway", "certs", "issue", lab.layout.certificates, "--role", role, *options, name)
    return name


def tls_context(lab, name):
    folder = lab.layout.certificates
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.check_hostname = False  # the lab's relays have other addresses
    context.load_cert_chain(folder / f"{name}.pem", folder / f"{name}.key")
    return context


def api_addresses(lab):
    return tomllib.loads(lab.layout.client_config.read_text())["api"]


def coordinator_address(lab):
    def ask():
        return [a for a in api_addresses(lab) if Api(lab, "lab", a).status("GET /v1/vms") == 200]

    return wait_for(ask)[0]


class Api:
    """One connection, with the certificate of `name`. Without an address it follows the coordinator."""

    def __init__(self, lab, name="lab", address=None):
        self._lab, self._context, self._follows = lab, tls_context(lab, name), address is None
        self._connect(address or coordinator_address(lab))

    def _connect(self, address):
        self.connection = http.client.HTTPSConnection(address, context=self._context, timeout=120)

    def send(self, route, body=None, **headers):
        body = json.dumps(body) if isinstance(body, dict) else body
        while True:
            self.connection.request(
                *route.split(), body, {"Content-Type": "application/json"} | headers
            )
            reply = self.connection.getresponse()
            reply.body = reply.read()
            if not (self._follows and reply.status in (307, 503)):
                return reply
            self._connect(coordinator_address(self._lab))

    def status(self, route, body=None, **headers):
        return self.send(route, body, **headers).status

    def json(self, route, body=None):
        reply = self.send(route, body)
        assert reply.status == 200, f"{route}: {reply.body}"
        return json.loads(reply.body)

"""OpenStack's REST interfaces, as the cloud's administrator."""

import functools
import http.client
import json
import socket
from typing import Any, NamedTuple

from gangway_lab.errors import LabError

from .site import CONTROLLER, PATIENCE, Site


class Endpoint(NamedTuple):
    kind: str
    port: int
    prefix: str = ""
    microversion: str = ""

    def url(self) -> str:
        return f"http://{CONTROLLER}:{self.port}{self.prefix}"


KEYSTONE = Endpoint("identity", 5000, "/v3")
PLACEMENT = Endpoint("placement", 8778, microversion="placement 1.39")
GLANCE = Endpoint("image", 9292)
NEUTRON = Endpoint("network", 9696)
CINDER = Endpoint("volumev3", 8776, "/v3", "volume 3.70")
NOVA = Endpoint("compute", 8774, "/v2.1", "compute 2.93")

REGION = "lab"
LOGIN = {
    "auth_type": "password",
    "auth_url": KEYSTONE.url(),
    "username": "admin",
    "password": "nova-lab",
    "user_domain_id": "default",
    "project_name": "admin",
    "project_domain_id": "default",
}


def wait_for_port(site: Site, port: int, address: str = CONTROLLER) -> None:
    def accepts() -> bool:
        with site.in_core(), socket.socket() as trial:
            trial.settimeout(2)
            return trial.connect_ex((address, port)) == 0

    site.wait_for(f"port {port} of {address}", accepts)


class Refusal(LabError):
    def __init__(self, code: int, text: str) -> None:
        super().__init__(f"status {code} for {text}")
        self.code = code


class Api:
    def __init__(self, site: Site) -> None:
        self._site = site

    def get(self, service: Endpoint, path: str) -> Any:
        return self._call("GET", service, path, None)

    def post(self, service: Endpoint, path: str, body: object) -> Any:
        return self._call("POST", service, path, json.dumps(body).encode())

    def put(self, service: Endpoint, path: str, body: object) -> Any:
        return self._call("PUT", service, path, json.dumps(body).encode())

    def delete(self, service: Endpoint, path: str) -> None:
        self._call("DELETE", service, path, None)

    def create(self, service: Endpoint, collection: str, **fields: object) -> Any:
        """Adds to a collection such as /servers, whose members are wrapped in its singular."""
        member = collection.rpartition("/")[2].removesuffix("s")
        return self.post(service, collection, {member: fields})[member]

    def upload(self, service: Endpoint, path: str, content: bytes) -> None:
        self._call("PUT", service, path, content, "application/octet-stream")

    def _call(
        self,
        method: str,
        service: Endpoint,
        path: str,
        body: bytes | None,
        media_type: str = "application/json",
    ) -> Any:
        headers = {"X-Auth-Token": self._token, "Content-Type": media_type}
        if service.microversion:
            headers["OpenStack-API-Version"] = service.microversion
        return json.loads(self._exchange(method, service, path, body, headers)[1] or "null")

    @functools.cached_property
    def _token(self) -> str:
        domain = {"id": LOGIN["user_domain_id"]}
        user = {"name": LOGIN["username"], "password": LOGIN["password"], "domain": domain}
        auth = {
            "identity": {"methods": ["password"], "password": {"user": user}},
            "scope": {"project": {"name": LOGIN["project_name"], "domain": domain}},
        }
        body, headers = json.dumps({"auth": auth}).encode(), {"Content-Type": "application/json"}
        return self._exchange("POST", KEYSTONE, "/auth/tokens", body, headers)[0]["X-Subject-Token"]

    def _exchange(
        self, method: str, service: Endpoint, path: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[http.client.HTTPMessage, bytes]:
        connection = http.client.HTTPConnection(CONTROLLER, service.port, timeout=PATIENCE)
        with self._site.in_core():
            connection.connect()
        try:
            accept = {"Accept": "application/json"}
            connection.request(method, service.prefix + path, body, headers | accept)
            reply = connection.getresponse()
            content = reply.read()
        finally:
            connection.close()
        if reply.status >= 300:
            raise Refusal(reply.status, f"{method} {service.url()}{path}: {content.decode()}")
        return reply.headers, content

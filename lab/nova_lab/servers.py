"""Watches an instance from outside: its TCP connection, its QEMUs, and every party's records of it."""

import itertools
import json
import socket
import subprocess
from typing import Any

from gangway_lab import libvirt_host, linux, processes
from gangway_lab.errors import LabError
from gangway_lab.layout import read_lines

from .api import CINDER, NEUTRON, NOVA, PLACEMENT, Api
from .instances import ECHO_PORT
from .site import CONTROLLER, PATIENCE, Site

_ENDED = ("completed", "done", "cancelled", "failed", "error")


def watch_all(site: Site) -> list["Server"]:
    """By name. Returns once Gangway's plan would move them all."""
    api = Api(site)
    listed = sorted(api.get(NOVA, "/servers")["servers"], key=lambda each: each["name"])
    servers = [Server(site, api, each["id"]) for each in listed]
    wait_until_movable(site, servers)
    return servers


def wait_until_movable(site: Site, servers: list["Server"]) -> None:
    racks = {server.rack() for server in servers}

    def are_planned() -> bool:
        plan = _ask_gangway(site, "drain", *racks, "--dry-run") or {"moves": []}
        return {move["guest"] for move in plan["moves"]} >= {each.domain for each in servers}

    site.wait_for(f"a dry run that drains {' '.join(racks)}", are_planned)


def wait_until_enabled(site: Site) -> None:
    """Until Nova's scheduler would use every host."""
    api, disabled = Api(site), "/resource_providers?required=COMPUTE_STATUS_DISABLED"

    def all_are() -> bool:
        services = api.get(NOVA, "/os-services?binary=nova-compute")["services"]
        states = {(each["status"], each["state"]) for each in services}
        return (
            states == {("enabled", "up")} and not api.get(PLACEMENT, disabled)["resource_providers"]
        )

    site.wait_for("every compute service to be enabled", all_are)


def _ask_gangway(site: Site, *words: str) -> Any:
    """None if the command fails."""
    done = subprocess.run(site.gangway(*words, "--json"), capture_output=True)
    return None if done.returncode else json.loads(done.stdout)


class Server:
    def __init__(self, site: Site, api: Api, uuid: str) -> None:
        self._site, self._api, self.id = site, api, uuid
        details = self.details()
        self.domain: str = details["OS-EXT-SRV-ATTR:instance_name"]
        self.volume: str = details["os-extended-volumes:volumes_attached"][0]["id"]
        (self._port,) = api.get(NEUTRON, f"/v2.0/ports?device_id={uuid}")["ports"]
        self._numbers = itertools.count()
        self.connect()

    def connect(self) -> None:
        endpoint = self._port["fixed_ips"][0]["ip_address"], ECHO_PORT

        def is_accepted() -> bool:
            with self._site.in_core():
                self._connection = socket.socket()
            self._connection.settimeout(PATIENCE)
            return self._connection.connect_ex(endpoint) == 0

        self._site.wait_for(f"a connection to {self.domain}", is_accepted)
        self._replies = self._connection.makefile("rb")

    def echo(self) -> None:
        line = b"%d\n" % next(self._numbers)
        self._connection.sendall(line)
        if self._replies.readline() != line:
            raise LabError(f"{self.domain} has lost its connection")

    def details(self) -> Any:
        """Nova's. None once it is deleted."""
        found = self._api.get(NOVA, f"/servers/detail?uuid={self.id}")["servers"]
        return found[0] if found else None

    def host(self) -> str:
        return self.details()["OS-EXT-SRV-ATTR:host"]

    def rack(self) -> str:
        return self._site.lab.load_scenario().rack_of(self.host())

    def act(self, action: str, arguments: object = None) -> None:
        self._api.post(NOVA, f"/servers/{self.id}/action", {action: arguments})

    def migrations(self) -> list[Any]:
        """The oldest comes first."""
        found = self._api.get(NOVA, f"/os-migrations?instance_uuid={self.id}")["migrations"]
        return sorted(found, key=lambda each: each["id"])

    def migrate(self, host: str) -> None:
        """By Nova's own live migration."""
        before = len(self.migrations())
        self.act("os-migrateLive", {"host": host, "block_migration": "auto"})

        def ends() -> list[str]:
            return [m["status"] for m in self.migrations()[before:] if m["status"] in _ENDED]

        self._site.wait_for(f"Nova's migration of {self.domain}", ends)
        if ends() != ["completed"]:
            raise LabError(f"Nova's migration of {self.domain} failed; see {self._site.logs}")

    def events(self) -> list[Any]:
        """Each start, pause and resume, as its QEMUs logged them."""
        return read_lines(self._site.lab.guest_log(self.domain))

    def running_copies(self) -> int:
        """At one instant during the call."""
        while True:
            events = self.events()
            latest = {event["pid"]: event["event"] for event in events}
            running = [pid for pid, event in latest.items() if event != "pause"]
            count = sum(self.id in processes.arguments(pid) for pid in running)
            if self.events() == events:
                return count

    def disagreements(self) -> dict[str, object]:
        """What each party has, where that is not what Nova's record of the instance calls for."""
        get, details = self._api.get, self.details()
        home = [details["OS-EXT-SRV-ATTR:host"]] if details else []
        runs = bool(details) and details["status"] == "ACTIVE"
        providers = get(PLACEMENT, "/resource_providers")["resource_providers"]
        others = {server["id"] for server in get(NOVA, "/servers")["servers"]} - {self.id}
        shares = [
            (provider["name"], consumer, share["resources"]["VCPU"])
            for provider in providers
            for held in [get(PLACEMENT, f"/resource_providers/{provider['uuid']}/allocations")]
            for consumer, share in held["allocations"].items()
            if consumer not in others
        ]
        # Neutron's API does not list the bindings of a port that has lost its instance.
        query = f"SELECT host, status FROM ml2_port_bindings WHERE port_id = '{self._port['id']}'"
        client = self._site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER
        bindings = linux.tool(*client, "neutron", script=f"{query} AND host != ''").splitlines()
        attached = get(CINDER, f"/volumes/{self.volume}")["volume"]["attachments"]
        attachments = get(CINDER, f"/attachments?volume_id={self.volume}")["attachments"]
        mapped = get(NOVA, f"/servers/{self.id}/os-volume_attachments") if details else {}
        defined = [
            host.name
            for host in self._site.computes()
            if self.domain in libvirt_host.virsh(self._site.lab.host(host.name), "list", "--all")
        ]
        listed = _ask_gangway(self._site, "vm", "list") or []
        found_and_wanted: dict[str, tuple[object, object]] = {
            "nova's task": (details and details["OS-EXT-STS:task_state"], None),
            "open migrations": ([m for m in self.migrations() if m["status"] not in _ENDED], []),
            "placement": (shares, [(host, self.id, 1) for host in home]),
            "neutron": (bindings, [f"{host}\tACTIVE" for host in home]),
            "cinder's hosts": ([each["host_name"] for each in attached], home),
            "cinder's attachments": (
                [each["id"] for each in attachments],
                [each["attachment_id"] for each in mapped.get("volumeAttachments", ())],
            ),
            "libvirt": (defined, home),
            "running copies": (self.running_copies(), int(runs)),
            "gangway": (
                [v["host"] for v in listed if (v["name"], v["state"]) == (self.domain, "running")],
                home * runs,
            ),
        }
        if self._site.local_disks.exists():
            hosts = [host.name for host in self._site.computes()]
            folders = [host for host in hosts if (self._site.instances_of(host) / self.id).exists()]
            found_and_wanted["folders"] = folders, home
        return {party: pair for party, pair in found_and_wanted.items() if pair[0] != pair[1]}

    def wait_for_agreement(self) -> None:
        def all_agree() -> bool:
            try:
                return not self.disagreements()
            except LabError:  # it was deleted meanwhile, or a libvirtd is still starting
                return False

        try:
            self._site.wait_for("all records to agree", all_agree)
        except LabError as error:
            raise LabError(f"{error}; found and wanted: {self.disagreements()}") from None

    def check(self, rack: str) -> None:
        """Raises unless all agree that it runs there, and its connection, memory and volume hold."""
        self.wait_for_agreement()
        if (found := (self.details()["status"], self.rack())) != ("ACTIVE", rack):
            raise LabError(f"{self.domain} should run in {rack}, but Nova has {found}")
        self.echo()
        console = (self._site.instances_of(self.host()) / self.id / "console.log").read_bytes
        checks = [b"check own_disk", b"check memory"]
        if self._site.local_disks.exists():
            checks += [b"check /dev/vda", b"check /dev/vdb", b"check /dev/vdc"]
        before = {check: console().count(check) for check in checks}
        for check, count in before.items():
            self._site.wait_for(check.decode(), lambda: console().count(check) > count + 1)
        if b"FAILED" in console():
            raise LabError(f"{self.domain} has found its memory or a disk damaged")

"""Gangway beside a real OpenStack. `make campaigns ONLY=nova` runs this, and CI does not."""

import itertools
import json
import os
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from gangway_lab import libvirt_host, linux, processes
from harness import execute, needs_root
from nova_lab.api import CINDER, NEUTRON, NOVA, PLACEMENT, Api
from nova_lab.instances import ECHO_PORT
from nova_lab.site import PATIENCE, Site

NOVA_LAB = Path(__file__).parents[2] / "lab/nova-lab"
SOURCE, DESTINATION = "r01-h01", "r02-h02"


@pytest.fixture
def site():
    """Its logs are kept, unless the test gets as far as taking it down."""
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    made = Site(Path(tempfile.mkdtemp(prefix="gangway-nova-", dir=scratch)))
    made.root.chmod(0o711)  # for a QEMU that is not root
    subprocess.run([NOVA_LAB, "up", "--dir", made.root], check=True)
    yield made
    if made.exists():
        subprocess.run([NOVA_LAB, "down", "--dir", made.root, "--keep-logs"], check=True)


class Instance:
    def __init__(self, site, api, server):
        self._site, self._api, self._id = site, api, server["id"]
        self.domain = server["OS-EXT-SRV-ATTR:instance_name"]
        self._numbers = itertools.count()
        with site.in_core():
            address = server["addresses"]["guests"][0]["addr"]
            self._connection = socket.create_connection((address, ECHO_PORT), PATIENCE)
        self._replies = self._connection.makefile("rb")

    def echo(self):
        line = b"%d\n" % next(self._numbers)
        self._connection.sendall(line)
        assert self._replies.readline() == line

    def hosts(self):
        """Where each party has it."""
        get, lab = self._api.get, self._site.lab
        (port,) = get(NEUTRON, f"/v2.0/ports?device_id={self._id}")["ports"]
        bindings = get(NEUTRON, f"/v2.0/ports/{port['id']}/bindings")["bindings"]
        return {
            "nova": [get(NOVA, f"/servers/{self._id}")["server"]["OS-EXT-SRV-ATTR:host"]],
            "neutron": [binding["host"] for binding in bindings],
            "placement": [
                get(PLACEMENT, f"/resource_providers/{provider}")["name"]
                for provider in get(PLACEMENT, f"/allocations/{self._id}")["allocations"]
            ],
            "libvirt": [
                host.name
                for host in self._site.computes()
                if self._id in libvirt_host.virsh(lab.host(host.name), "list", "--all", "--uuid")
            ],
        }

    def assert_works_on(self, host):
        hosts = self.hosts()
        assert hosts == dict.fromkeys(hosts, [host])
        assert self._api.get(NOVA, f"/servers/{self._id}")["server"]["status"] == "ACTIVE"
        attachments = self._api.get(CINDER, "/attachments")["attachments"]
        assert [a["status"] for a in attachments if a["instance"] == self._id] == ["attached"]
        self.echo()
        console = (self._site.instances / self._id / "console.log").read_bytes
        for check in (b"check own_disk", b"check memory"):
            before = console().count(check)
            self._site.wait_for(check.decode(), lambda: console().count(check) > before + 1)
        assert b"FAILED" not in console()

    def migrate(self, host):
        options = ("--live-migration", "--shared-migration", "--host", host)
        client = (self._site.on_controller, "openstack", "--os-compute-api-version", "2.30")
        linux.tool(*client, "server", "migrate", *options, self._id)

        def has_completed():
            self.echo()
            found = self._api.get(NOVA, f"/os-migrations?instance_uuid={self._id}")["migrations"]
            states = [migration["status"] for migration in found]
            assert not {"error", "failed", "cancelled"}.intersection(states)
            return states == ["completed"]

        self._site.wait_for("Nova's migration", has_completed)


@pytest.mark.slow
@needs_root
def test_nova_moves_its_instances_and_gangway_only_lists_them(site):
    def gangway(*words, status=0):
        command = ("gangway", "--config", site.lab.client_config, *words, "--json")
        return json.loads(execute(*command, status=status).stdout)

    def assert_all_agree(hosts):
        for instance, host in hosts.items():
            instance.assert_works_on(host)
        expected = sorted((instance.domain, host, "running") for instance, host in hosts.items())
        listed = lambda: sorted((v["name"], v["host"], v["state"]) for v in gangway("vm", "list"))
        site.wait_for(f"Gangway to list {expected}", lambda: listed() == expected)

    api = Api(site)
    servers = sorted(api.get(NOVA, "/servers/detail")["servers"], key=lambda each: each["name"])
    first, second, third = (Instance(site, api, server) for server in servers)
    hosts = {first: SOURCE, second: SOURCE, third: "r02-h01"}
    assert_all_agree(hosts)

    plan = gangway("drain", "r01", "--dry-run", status=3)
    drain = gangway("drain", "r01", status=3)
    reasons = {refusal["guest"]: refusal["reason"] for refusal in drain["refusals"]}
    assert reasons == {move["guest"]: move["refused"] for move in plan["moves"]}
    assert reasons.keys() == {first.domain, second.domain}
    assert all("OpenStack Nova manages it" in reason for reason in reasons.values())
    assert (drain["moves"]["committed"], drain["moves"]["aborted"]) == (0, 0)
    assert_all_agree(hosts)

    first.migrate(DESTINATION)
    assert_all_agree(hosts | {first: DESTINATION})

    named = [p for p in processes.descendants(1) if str(site.root) in str(processes.paths_of(p))]
    volumes = [volume["id"] for volume in api.get(CINDER, "/volumes")["volumes"]]
    with_a_device = lambda: [volume for volume in volumes if volume in linux.tool("losetup", "-l")]
    assert named and len(with_a_device()) == 3
    subprocess.run([NOVA_LAB, "down", "--dir", site.root], check=True)
    assert not any(map(processes.is_alive, named))
    assert not site.root.exists() and not site.core.exists()
    site.wait_for("the kernel to free the volumes", lambda: not with_a_device())

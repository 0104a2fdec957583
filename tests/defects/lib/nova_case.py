"""What several scripts share. Each starts a cloud of `lab/nova-lab`, and ends it.

With NOVA_SITE=DIR a script uses that running cloud instead, which must have the script's settings.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path[:0] = [str(Path.cwd() / part) for part in ("lab", "tests/nova")]

from gangway_lab import libvirt_host, linux, processes  # noqa: E402
from nova_lab import cloud, instances, servers  # noqa: E402
from nova_lab.api import CINDER, GLANCE, NEUTRON, NOVA, Api, Refusal
from nova_lab.site import CONTROLLER, Site  # noqa: E402

BEGAN = time.monotonic()
# The lab has no sshd. Nova's cold migration uses ssh only to see that the instances' folder is shared.
_SSH = '#!/bin/sh\nwhile [ "$1" = -o ]; do shift 2; done\nshift\nexec "$@"\n'


class NoCase(Exception):
    """The case could not be set up."""


def say(*words):
    print(f"{time.monotonic() - BEGAN:5.0f} s", *words, flush=True)


def within(seconds, holds, rest=0.3):
    """The first true value of holds(), or its last one."""
    deadline = time.monotonic() + seconds
    while not (value := holds()) and time.monotonic() < deadline:
        time.sleep(rest)
    return value


def need(what, holds, seconds=150, rest=0.3):
    if not (value := within(seconds, holds, rest)):
        raise NoCase(f"waited {seconds} s for {what}")
    say("seen:", what)
    return value


class SiteWithSsh(Site):
    def create(self, *arguments):
        super().create(*arguments)
        ssh = self.home / "usr/bin/ssh"
        ssh.parent.mkdir()
        ssh.write_text(_SSH)
        ssh.chmod(0o755)


def gangway(site, *words, timeout=200):
    """Its status and its output."""
    done = subprocess.run(
        site.gangway(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout
    )
    return done.returncode, done.stdout.decode().strip()


class Command:
    """A command of Gangway's, in the background."""

    started = []

    def __init__(self, site, *words):
        self._output = site.logs / f"gangway-{time.time_ns()}.log"
        say("gangway", *words)
        with self._output.open("w") as output:
            self.process = subprocess.Popen(site.gangway(*words), stdout=output, stderr=output)
        Command.started.append(self.process)

    def has_ended(self):
        return self.process.poll() is not None

    def end(self, seconds=200):
        """Its status, or None if it still runs."""
        within(seconds, self.has_ended)
        say(f"gangway's status is {self.process.poll()}:", *self.text().splitlines()[-4:])
        return self.process.poll()

    def text(self):
        return self._output.read_text()


class Instance(servers.Server):
    def __init__(self, site, api, uuid):
        self._site, self._api, self.id = site, api, uuid
        details = self.details()
        self.domain = details["OS-EXT-SRV-ATTR:instance_name"]
        volumes = details["os-extended-volumes:volumes_attached"]
        self.volume = volumes[0]["id"] if volumes else None
        self._port = api.get(NEUTRON, f"/v2.0/ports?device_id={uuid}")["ports"][0]

    def state(self):
        found = self._api.get(NOVA, f"/servers/{self.id}")["server"]
        return found["status"], found["OS-EXT-STS:task_state"], found["OS-EXT-SRV-ATTR:host"]

    def task(self):
        return self.state()[1]

    def history(self):
        keys = "migration_type", "source_compute", "dest_compute", "status"
        return [tuple(each[key] for key in keys) for each in self.migrations()]

    def abort_migration(self):
        """Returns once its source has heard of that."""
        api, path = self._api, f"/servers/{self.id}/os-instance-actions"
        api.delete(NOVA, f"/servers/{self.id}/migrations/{self.migrations()[-1]['id']}")
        request = api.get(NOVA, path)["instanceActions"][0]["request_id"]
        events = lambda: api.get(NOVA, f"{path}/{request}")["instanceAction"]["events"]
        need(
            "the abort", lambda: any(e["event"].endswith("abort") and e["result"] for e in events())
        )

    def in_libvirt(self):
        """Its domain's state, on each host that has it."""
        found = {}
        for host in self._site.computes():
            listed = libvirt_host.virsh(self._site.lab.host(host.name), "list", "--all")
            for line in listed.splitlines():
                if self.domain in line:
                    found[host.name] = line.split(None, 2)[2].strip()
        return found

    def runs_on(self):
        return [host for host, state in self.in_libvirt().items() if state == "running"]

    def answers(self):
        """Whether its guest echoes on a new connection."""
        with self._site.in_core():
            trial = socket.socket()
        with trial, contextlib.suppress(OSError):
            trial.settimeout(3)
            trial.connect((self._port["fixed_ips"][0]["ip_address"], instances.ECHO_PORT))
            trial.sendall(b"hello\n")
            return trial.recv(10) == b"hello\n"
        return False

    def has_tap(self):
        network = compute(self._site, self.state()[2]).network
        return f"tap{self._port['id'][:11]}" in linux.tool(
            "nsenter", f"--net={network}", "ip", "link"
        )

    def bindings(self):
        query = f"SELECT host, status FROM ml2_port_bindings WHERE port_id = '{self._port['id']}'"
        client = self._site.on_controller, "mariadb", "--no-defaults", "-Nh", CONTROLLER
        return dict(
            row.split("\t") for row in linux.tool(*client, "neutron", script=query).splitlines()
        )

    def in_cinder(self):
        volume = self._api.get(CINDER, f"/volumes/{self.volume}")["volume"]
        return volume["status"], [each["host_name"] for each in volume["attachments"]]


def launch(site, host, volumes=1, is_movable=True, **fields):
    """A new instance, once Gangway could move it. `fields` change the request to Nova."""
    api = Api(site)
    for number in range(1, instances.MOST):
        with contextlib.suppress(FileExistsError):
            (site.state / f"vm-{number}").mkdir()
            break
    # The guest ignores its power button, so Nova need not wait a minute for it.
    change = json.dumps([{"op": "add", "path": "/os_shutdown_timeout", "value": "1"}]).encode()
    kind = "application/openstack-images-v2.1-json-patch"
    with contextlib.suppress(Refusal):
        api._call("PATCH", GLANCE, f"/v2/images/{instances._IMAGE}", change, kind)
    port = api.create(
        NEUTRON,
        "/v2.0/ports",
        network_id=api.get(NEUTRON, "/v2.0/networks")["networks"][0]["id"],
        mac_address=f"fa:16:3e:00:00:{number:02x}",
        fixed_ips=[{"ip_address": f"172.16.1.{number}"}],
    )
    request = {"name": f"vm-{number}", "host": host, "networks": [{"port": port["id"]}]}
    request |= {"flavorRef": instances._FLAVOR, "imageRef": instances._IMAGE} | fields
    root = {"source_type": "image", "destination_type": "local", "boot_index": 0}
    disks = [root | {"uuid": request["imageRef"]}]
    for _ in range(volumes):
        disks.append(
            {"uuid": new_volume(api), "source_type": "volume", "destination_type": "volume"}
        )
    made = api.create(NOVA, "/servers", **{"block_device_mapping_v2": disks} | request)["id"]
    status = lambda: api.get(NOVA, f"/servers/{made}")["server"]["status"]
    if not within(200, lambda: status() != "BUILD", rest=1) or status() != "ACTIVE":
        raise NoCase(f"the new instance {made} is {status()}")
    server, other = Instance(site, api, made), "r02" if host.startswith("r01") else "r01"
    need(f"an answer from {server.domain} ({made})", server.answers)
    plan = "vm", "move", server.domain, "--to", other, "--dry-run"
    if is_movable and not within(60, lambda: gangway(site, *plan)[0] == 0):
        raise NoCase(gangway(site, *plan)[1])
    return server


def new_volume(api):
    made = api.create(CINDER, "/volumes", size=1)["id"]
    within(100, lambda: api.get(CINDER, f"/volumes/{made}")["volume"]["status"] == "available")
    return made


def compute(site, name):
    return next(each for each in site.computes() if each.name == name)


def pids_of(site, host, text):
    """This cloud's processes on that host whose command line has that text."""
    lines = {pid: " ".join(processes.arguments(pid)) for pid in processes.descendants(1)}
    ours = [pid for pid, line in lines.items() if text in line and f"{site.etc}/" in line]
    return [pid for pid in ours if libvirt_host.host_of(pid) == host]


def main(case, **settings):
    """case(site, has_trigger) returns what is wrong, or nothing."""
    cloud.stop_on_signals()
    given, site = os.environ.get("NOVA_SITE"), None
    try:
        scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
        site = SiteWithSsh(Path(given or tempfile.mkdtemp(prefix="gangway-nova-", dir=scratch)))
        if not given:
            site.root.chmod(0o711)
            cloud.up(site, {}, **settings)
        wrong = case(site, "control" not in sys.argv[1:])
        status, reason = (1, f"BUG: {wrong}") if wrong else (0, "OK: the system behaved rightly")
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"NO CASE: {error!r}"
    for process in Command.started:
        process.kill()
    if site and not given and site.exists():
        with contextlib.suppress(Exception):
            cloud.down(site, keep_logs=False)
    print(reason, flush=True)
    os._exit(status)

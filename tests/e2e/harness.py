"""Small scenarios, and the built programs as an outside user would run them."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from gangway_lab import tables
from gangway_lab.disks import LoopDisk
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.layout import Layout, read_lines

BIN = Path(os.environ.get("GANGWAY_BIN", Path(__file__).parents[2] / "build/bin"))
PAGES = 2048  # in each guest, unless a test says otherwise
# Tests search for words such as "raw" or "db" in texts that have a lab's path, so none may be in it.
tempfile._RandomNameSequence.characters = "jqxz6789"


def _succeeds(*command):
    return subprocess.run(command, capture_output=True).returncode == 0


_ROOT = _succeeds("unshare", "--net", "--mount", "true")
needs_namespaces = pytest.mark.skipif(
    not (_ROOT or _succeeds("unshare", "-Urnm", "true")), reason="namespaces are refused here"
)
needs_root = pytest.mark.skipif(
    not (_ROOT and LoopDisk.available()), reason="needs root's namespaces and loop devices"
)


def vms(name="web", count=6, **keys):
    usual = {"rack": "r01", "memory": "8MiB", "zero": 0.2, "pools": {"os": 0.4}, "dirty": "100kB/s"}
    return {"name": name, "count": count, **usual, **keys}


def scenario(*families, hosts=(2, 3), host_memory="64MiB", cap="80Mbps", faults=()):
    """Drains r01. The pause allowed is long, since a test may share two cores with others."""
    document = {
        "core": {"link": "1Gbps", "cap": cap, "tenants": "20Mbps"},
        "limits": {"max_pause": "5s"},
        "racks": [
            {"name": f"r{n:02}", "hosts": count, "host_memory": host_memory}
            for n, count in enumerate(hosts, 1)
        ],
        "pools": {"os": {"size": "8MiB"}},
        "vms": list(families or [vms()]),
        "drain": {"racks": ["r01"], "after": "500ms", "deadline": "3m"},
    }
    return document | ({"faults": list(faults)} if faults else {})


def execute(program, *arguments, status=0, **options):
    command = [BIN / program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == status, f"{command}\n{done.stdout[-3000:]}\n{done.stderr[-6000:]}"
    return done


def wait_for(condition, seconds=120):
    """Returns the first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.01)
    return value


def etcdctl_command(lab, member="control-1"):
    """It works in the namespace of any of the lab's hosts."""
    host, certs = lab.hosts()[member], lab.layout.certificates
    port = json.loads(lab.layout.description.read_text())["ports"]["store"]
    command = ["etcdctl", "--cacert", certs / "ca.pem"]
    command += ["--cert", certs / "control-1.pem", "--key", certs / "control-1.key"]
    command += ["--endpoints", f"https://{host['address']}:{port}"]
    return [*map(str, command), "--dial-timeout", "120s", "--command-timeout", "120s"]


def etcdctl(lab, *arguments, value=b"", member="control-1"):
    inside = ["ip", "netns", "exec", lab.hosts()[member]["netns"]]
    command = [*inside, *etcdctl_command(lab, member), *arguments]
    return subprocess.run(command, input=value, stdout=subprocess.PIPE, check=True).stdout


def transact(lab, text, member):
    """etcd drops a write while its lead changes, as it does on a busy disk. So a client repeats it."""

    def attempt():
        with contextlib.suppress(subprocess.CalledProcessError):
            return etcdctl(lab, "txn", value=text, member=member)

    return wait_for(attempt)


@contextlib.contextmanager
def paused_in_a_drain(lab, guest, *arguments):
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(guest, "paused", None)
    drain = lab.start_drain("r01", *arguments)
    try:
        wait_for(lambda: breakpoints.caught_on(guest, "paused"))
        yield
    finally:
        breakpoints.release(guest, "paused", None)
    assert drain.wait(300) == 0


class Lab:
    def __init__(self, folder):
        self.folder = folder
        self.layout = Layout(folder / "lab")
        self._drains = []

    def write(self, document):
        (self.folder / "scenario.toml").write_text(tables.dumps(document))
        return self.folder / "scenario.toml"

    def run(self, document, *options, status=0):
        """The report, which has passed its audit."""
        file = self.write(document)
        execute("gangway-lab", "run", file, "--keep", self.layout.root, *options, status=status)
        return json.loads(self.layout.report.read_text())

    def up(self, document):
        execute("gangway-lab", "up", self.write(document), "--dir", self.layout.root, "--witness")

    def command(self, verb, *arguments):
        return execute("gangway-lab", verb, "--dir", self.layout.root, *arguments).stdout.split()

    def audit(self):
        self.command("audit")
        return json.loads(self.layout.report.read_text())

    def down(self):
        for drain in self._drains:
            drain.kill()
            drain.wait()
        if self.layout.reaper_pid.exists():
            self.command("down")

    def gangway(self, *arguments, status=0):
        return execute("gangway", "--config", self.layout.client_config, *arguments, status=status)

    def without_relays(self, first=0):
        """The start of a command line for `gangway` in the lab's core, which asks that control host
        first. A relay would hide from it that a control host has lost power."""
        described = json.loads(self.layout.description.read_text())
        hosts, port = described["control_hosts"], described["ports"]["api"]
        api = [f"{host['address']}:{port}" for host in hosts[first:] + hosts[:first]]
        rest = self.layout.client_config.read_text().partition("\n")[2]
        (config := self.folder / f"direct-{first}.toml").write_text(
            f"api = {json.dumps(api)}\n{rest}"
        )
        core = hosts[0]["netns"].replace(hosts[0]["name"], "core")
        return ["ip", "netns", "exec", core, BIN / "gangway", "--config", config]

    def start_drain(self, *arguments, max_pause="60s"):
        report = self.layout.drain_reports / f"{len(self._drains)}.json"
        command = [BIN / "gangway", "--config", self.layout.client_config, "drain", *arguments]
        command += ["--max-pause", max_pause, "--report", report]
        self._drains.append(subprocess.Popen(command))
        return self._drains[-1]

    def drain(self, *arguments):
        assert self.start_drain(*arguments).wait(300) == 0

    def stage(self, *arguments, status=0):
        return json.loads(self.gangway("stage", *arguments, "--json", status=status).stdout)

    def vms(self):
        return {vm["name"]: vm for vm in json.loads(self.gangway("vm", "list", "--json").stdout)}

    def events(self, subject):
        listed = json.loads(self.gangway("events", "--json").stdout)
        return [event for event in listed if event["subject"] == subject]

    def hosts(self):
        described = json.loads(self.layout.description.read_text())
        return {host["name"]: host for host in described["hosts"] + described["control_hosts"]}

    def log(self, guest):
        return read_lines(self.layout.guest_log(guest))

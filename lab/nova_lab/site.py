"""A cloud's folder, its nodes, and the processes that run on them.

The controller is in the lab's core. A compute node is one of the lab's libvirt hosts, in the network
of its domains. Every program starts through a script that lays the unpacked packages over /usr.
"""

import contextlib
import os
import shlex
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from gangway_lab import libvirt_host, linux, network, processes
from gangway_lab.errors import LabError
from gangway_lab.layout import Layout

SOURCE = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("GANGWAY_BIN", SOURCE / "build/bin")).resolve()
CONTROLLER = "192.168.0.1"  # in the lab's namespaces, which have no route to any other network
PATIENCE = 600  # seconds for any one step, on a loaded machine
LOCAL_INSTANCES = Path("/var/lib/nova/instances")  # on each host

Word = str | Path


@dataclass(frozen=True)
class Compute:
    name: str
    rack: str
    address: str
    uplink_address: str  # for Nova's own migrations
    network: Path


class Site:
    def __init__(self, root: Path) -> None:
        self.root = root.resolve()
        self.lab = Layout(self.root / "lab")
        self.home = self.root / "openstack"
        self.etc = self.home / "etc"
        self.logs = self.home / "log"
        self.state = self.home / "state"
        self.gates = self.home / "gates"  # see volumes.py
        self.newer_nova = self.home / "newer-nova/enter"  # if it has one; see packages.py
        self.instances: Path = self.lab.guests / "nfs"
        self.local_disks = self.home / "local-disks"  # exists if the hosts do not share that folder
        self.on_controller = self.root / "controller"
        self.core = self.network_of("core")
        self._enter = self.home / "enter"
        self._daemons: dict[str, subprocess.Popen[bytes]] = {}

    def network_of(self, part: str) -> Path:
        return network.NAMES / f"{self.lab.network_names()}-{part}"

    def instances_of(self, host: str) -> Path:
        """Where this machine has that host's instances' folder."""
        if not self.local_disks.exists():
            return self.instances
        return self.lab.host(host).libvirt / LOCAL_INSTANCES.relative_to("/var")

    def computes(self) -> list[Compute]:
        found: list[Compute] = []
        for index, rack in enumerate(self.lab.load_scenario().racks.values(), 1):
            for number, name in enumerate(rack.hosts, len(found) + 11):
                addresses = f"192.168.0.{number}", f"10.{index}.200.{number}"
                found.append(Compute(name, rack.name, *addresses, self.network_of(name)))
        return found

    def gangway(self, *words: Word) -> list[Word]:
        """The command line that gives Gangway these words."""
        return [BIN / "gangway", "--config", self.lab.client_config, *words]

    def tell_lab(self, verb: str, *words: Word) -> None:
        linux.tool(BIN / "gangway-lab", verb, "--dir", self.lab.root, *words)

    def exists(self) -> bool:
        return self._enter.exists()

    def create(self, packages: Path, driver: Path, environment: Mapping[str, Word]) -> None:
        drivers = self.home / "usr/lib/python3/dist-packages/nova/virt"
        for folder in (self.etc, self.logs, self.state, self.gates, drivers):
            folder.mkdir(parents=True)
        (drivers / "gangway").symlink_to(driver)
        layers = f"lowerdir={self.home}/usr:{packages}/usr:/usr"
        (self.etc / "hosts").write_text(f"127.0.0.1 localhost\n{CONTROLLER} controller\n")
        (self.etc / "nsswitch.conf").write_text("hosts: files\n")
        steps: list[list[Word]] = [
            ["hostname", "controller"],
            ["mount", "-nt", "overlay", "-o", layers, "nova-lab", "/usr"],
        ]
        steps += [["mount", "-nB", self.etc / f, f"/etc/{f}"] for f in ("hosts", "nsswitch.conf")]
        steps += [
            ["mount", "-nt", "tmpfs", "nova-lab", f] for f in ("/run", "/var/lib", "/var/log")
        ]
        variables = shlex.join(f"{name}={value}" for name, value in environment.items())
        self._enter.write_text(
            "#!/usr/bin/env -S unshare --mount --uts sh -e\n"
            + "".join(f"{shlex.join(map(str, step))}\n" for step in steps)
            + f'exec env -i {variables} "$@"\n'
        )
        self.on_controller.write_text(f'#!/bin/sh\nexec {shlex.join(self._way_to(None))} "$@"\n')
        for script in (self._enter, self.on_controller):
            script.chmod(0o755)

    def _way_to(self, host: Compute | None) -> list[str]:
        words = ["nsenter", f"--net={host.network if host else self.core}", str(self._enter)]
        return [*words, str(self.lab.host(host.name).enter)] if host else words

    def _spawn(
        self, name: str, command: tuple[Word, ...], host: Compute | None
    ) -> tuple[str, subprocess.Popen[bytes]]:
        path = self.logs / (f"{name}.{host.name}.log" if host else f"{name}.log")
        with path.open("ab") as log:
            return str(path), subprocess.Popen(
                [*self._way_to(host), *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.state,
                start_new_session=True,
            )

    def start(self, name: str, *command: Word, on: Compute | None = None) -> None:
        """Starts a daemon, on the controller by default. It outlives this process."""
        log, daemon = self._spawn(name, command, on)
        self._daemons[log] = daemon

    def run(self, program: str, *arguments: Word, on: Compute | None = None) -> None:
        log, process = self._spawn(program, (program, *arguments), on)
        self.wait_for(f"the end of {program}", lambda: process.poll() is not None)
        if process.returncode:
            raise LabError(f"{program} failed; see {log}")

    def wait_for(self, what: str, holds: Callable[[], object]) -> None:
        """Gives up as soon as any daemon has ended."""
        deadline = time.monotonic() + PATIENCE
        while not holds():
            for log, daemon in list(self._daemons.items()):
                if daemon.poll() is not None:
                    raise LabError(f"a service ended with status {daemon.returncode}; see {log}")
            if time.monotonic() > deadline:
                raise LabError(f"waited {PATIENCE} s for {what}; see {self.logs}")
            time.sleep(0.5)

    def kill(self, on: Compute | None = None, naming: str = "") -> None:
        while pids := self.pids(on, naming):
            self._daemons = {log: d for log, d in self._daemons.items() if d.pid not in pids}
            processes.kill(pids)

    def pids(self, on: Compute | None = None, naming: str = "") -> list[int]:
        """OpenStack's processes: all, or those of a host whose command line has that text."""

        def is_meant(pid: int) -> bool:
            is_there = self._has_entered(pid) and (not on or libvirt_host.host_of(pid) == on.name)
            return is_there and naming in " ".join(processes.arguments(pid))

        return list(filter(is_meant, processes.descendants(1)))

    def _has_entered(self, pid: int) -> bool:
        """Only what came through this cloud's script has this cloud's folder over /usr."""
        try:
            return f"lowerdir={self.home}/usr:" in Path(f"/proc/{pid}/mountinfo").read_text()
        except OSError:
            return False

    @contextlib.contextmanager
    def in_core(self) -> Iterator[None]:
        """Sockets that this thread makes meanwhile reach the services and the instances."""
        with open("/proc/thread-self/ns/net") as home, self.core.open() as core:
            linux.enter_network(core.fileno())
            try:
                yield
            finally:
                linux.enter_network(home.fileno())

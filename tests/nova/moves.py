"""Holds an instance's move in a phase, and strikes and mends its hosts."""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

from gangway_lab import libvirt_host, linux, processes
from gangway_lab.breakpoints import Breakpoints
from nova_lab import computes, controller, servers
from nova_lab.api import NOVA, Api
from nova_lab.site import PATIENCE

# Nova's phases stop in Cinder, and Gangway's in QEMU.
GATES = {"preparing": "connect", "completing": "disconnect"}
MOMENTS = {"copying": "stopping", "paused": "paused", "decided": "committed"}


@contextlib.contextmanager
def held(site, server, phase):
    """Yields a function that says whether the move has got there."""
    if phase in GATES:
        gate = site.gates / f"{server.volume}.{GATES[phase]}"
        gate.touch()
        is_caught, release = gate.read_text, gate.unlink
    else:
        breakpoints, place = Breakpoints(site.lab), (server.domain, MOMENTS[phase])
        breakpoints.set(*place, None)
        is_caught = lambda: breakpoints.caught_on(*place)
        release = lambda: breakpoints.release(*place, None)
    try:
        yield is_caught
    finally:
        release()


@contextlib.contextmanager
def never_twice(server):
    counts, done = set(), threading.Event()

    def count():
        while not done.wait(0.05):
            counts.add(server.running_copies())

    thread = threading.Thread(target=count, daemon=True)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
    assert max(counts) == 1
    events = server.events()
    for before, event in zip(events, events[1:]):
        assert event["event"] != "resume" or before["event"] == "pause", (before, event)


class Drain:
    def __init__(self, site, rack):
        self._site, self._rack = site, rack
        # A breakpoint counts as part of the pause.
        command = site.gangway("drain", rack, "--max-pause", "5m")
        self.output = site.logs / f"drain-{time.time_ns()}.log"
        with self.output.open("w") as output:
            self._process = subprocess.Popen(command, stdout=output, stderr=output)

    def is_running(self):
        return self._process.poll() is None

    def has_said_safe(self):
        return self._process.poll() == 0

    def wait_for(self, what, holds):
        self._site.wait_for(what, lambda: holds() or not self.is_running())
        assert holds(), f"the drain ended before {what}"

    def status(self):
        status = self._process.wait(PATIENCE)
        print(self.output.read_text())
        return status

    def uncordon(self):
        linux.tool(*self._site.gangway("uncordon", self._rack))
        servers.wait_until_enabled(self._site)


def service_of(site, host):
    return Api(site).get(NOVA, f"/os-services?binary=nova-compute&host={host}")["services"][0]


def strike(site, fault, name):
    """Proves that it has ended what it should. Returns the function that mends it."""
    # By the host's own folder, so that this does not share a mistake with Site.kill().
    own = site.lab.host(name).libvirt_run
    there = [
        pid
        for pid in processes.descendants(1)
        if libvirt_host.host_of(pid) == name and is_same_file(own, f"/proc/{pid}/root/run")
    ]
    programs = "nova-compute", "libvirtd", "gangwayd"
    before = {kind: [pid for pid in there if program_of(pid) == kind] for kind in programs}
    running = lambda: {kind for kind, pids in before.items() if any(map(processes.is_alive, pids))}
    ran = running()
    meant = ran if fault == "power" else {fault}
    assert meant and meant <= ran, before
    mend = _strike(site, fault, name)
    assert running() == ran - meant
    return mend


def program_of(pid):
    words = list(processes.arguments(pid)) or [""]
    return "nova-compute" if "nova.cmd.compute" in " ".join(words) else Path(words[0]).name


def is_same_file(path, other):
    with contextlib.suppress(OSError):  # a process may have ended
        return path.samefile(other)


def _strike(site, fault, name):
    (host,) = (each for each in site.computes() if each.name == name)
    if fault == "nova-compute":
        site.kill(host, "nova.cmd.compute")
        return lambda: controller.start_service(site, "nova", "compute", on=host)
    if fault == "power":
        site.kill(host)
        site.tell_lab("strike", "power-loss", name)
        return lambda: (site.tell_lab("undo"), computes.boot(site, host))
    site.tell_lab("strike", {"gangwayd": "kill", "libvirtd": "kill-libvirtd"}[fault], name)
    return lambda: site.tell_lab("undo")

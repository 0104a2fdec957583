"""Scenarios with libvirt hosts, and an observer that reads only libvirt and the guests."""

import contextlib
import math
import os
import stat
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import libvirt
from gangway_lab import libvirt_host, processes, qemu_guests
from harness import scenario, wait_for

libvirt.registerErrorHandler(lambda *_: None, None)  # or it prints each error that it raises

FENCED = "Gangway may have moved"  # in the error of a start that a move file prevents
MOVES = "etc/gangway/moves"


def linux(role, name="linux", memory="192MiB", **keys):
    qemu = {"role": role, **keys}
    return {"name": name, "rack": "r01", "count": 1, "memory": memory, "qemu": qemu}


def cluster(*families, hosts=(1, 2), cap="400Mbps", user="libvirt-qemu"):
    document = scenario(*families, hosts=hosts, host_memory="1GiB", cap=cap)
    for rack in document["racks"]:
        rack["libvirt"] = True
    return document | {"libvirt": {"user": user}}


@dataclass(frozen=True)
class Copy:
    """A domain, as one host's libvirt has it."""

    state: str
    persistent: bool
    autostart: bool


_STATES = {
    libvirt.VIR_DOMAIN_RUNNING: "running",
    libvirt.VIR_DOMAIN_PAUSED: "paused",
    libvirt.VIR_DOMAIN_SHUTOFF: "shut off",
    libvirt.VIR_DOMAIN_PMSUSPENDED: "suspended",
}


class Hosts:
    """Connections to a lab's libvirt daemons, which may come and go. For one thread."""

    def __init__(self, lab):
        self.uris = {n: h["libvirt_uri"] for n, h in lab.hosts().items() if "libvirt_uri" in h}
        self._connections = {}

    def connection(self, host):
        if host not in self._connections:
            self._connections[host] = libvirt.open(self.uris[host])
        return self._connections[host]

    def wait_for_libvirtd(self, host):
        """The lab's `undo` returns before a new one answers."""

        def answers():
            with contextlib.suppress(libvirt.libvirtError):
                return self.connection(host)

        self._connections.pop(host, None)
        wait_for(answers)

    def domain(self, host, name):
        return self.connection(host).lookupByName(name)

    def copy(self, host, name):
        """None if the host has none. Raises libvirtError if its libvirtd does not answer."""
        try:
            domain = self.domain(host, name)
            state = _STATES.get(domain.state()[0], "other")
            return Copy(state, bool(domain.isPersistent()), bool(domain.autostart()))
        except libvirt.libvirtError as error:
            if error.get_error_code() == libvirt.VIR_ERR_NO_DOMAIN:
                return None
            self._connections.pop(host, None)
            raise

    def copies(self, name):
        """By host. A host that does not answer is "unknown"."""
        found = {}
        for host in self.uris:
            try:
                found[host] = self.copy(host, name)
            except libvirt.libvirtError:
                found[host] = Copy("unknown", False, False)
        return {host: copy for host, copy in found.items() if copy}


def has_no_job(domain):
    """libvirt refuses to describe an incoming job, and may fail to describe one that is ending."""
    with contextlib.suppress(libvirt.libvirtError):
        return domain.jobInfo()[0] == libvirt.VIR_DOMAIN_JOB_NONE
    return False


def is_held_on(lab, host):
    """Whether its daemon has noted that it keeps a copy paused."""
    return any(lab.layout.host(host).libvirt_run.glob("libvirt/gangway/*/hold"))


def anchors(lab):
    everything = processes.descendants(int(lab.layout.reaper_pid.read_text()))
    return [pid for pid in everything if "gangway-anchor" in processes.arguments(pid)]


def holders(lab):
    """The anchors that have been given a job."""
    found = set()
    for pid in anchors(lab):
        with contextlib.suppress(OSError):  # it has ended
            if ".anchor" in os.readlink(f"/proc/{pid}/fd/0"):
                found.add(pid)
    return found


def libvirtd_of(lab, host):
    return int((lab.layout.host(host).libvirt_run / "libvirtd.pid").read_text())


def qemu_processes(lab, name):
    """The host of each QEMU of that domain, by pid, whether or not libvirt knows of it."""
    return {
        pid: libvirt_host.host_of(pid)
        for pid in processes.descendants(int(lab.layout.reaper_pid.read_text()))
        if f"guest={name},debug-threads=on" in processes.arguments(pid)
    }


def has_loaded(qemu):
    """Whether an arriving QEMU has closed the pipe from which it read its device state."""
    for link in Path(f"/proc/{qemu}/fd").glob("*"):
        with contextlib.suppress(OSError):
            if os.readlink(link).startswith("pipe:") and not link.lstat().st_mode & stat.S_IWUSR:
                return False
    return True


def files_of(lab, host, name):
    """The domain's definition and autostart link on that host's disk, and its state in /run."""
    files = lab.layout.host(host)
    folders = files.libvirt / "etc", files.libvirt_run / "libvirt/qemu"
    return [file for folder in folders for file in folder.rglob(f"{name}.*")]


def move_files(lab):
    """The hosts that have one."""
    files = lab.layout.hosts.glob(f"*/libvirt/{MOVES}/????????-????-????-????-????????????")
    return {file.relative_to(lab.layout.hosts).parts[0] for file in files}


def starts_on(lab, host, name):
    """How many QEMUs that host has started for the domain."""
    log = lab.layout.host(host).libvirt / f"log/libvirt/qemu/{name}.log"
    return log.read_text().count("starting up libvirt version")


class Observer:
    """Watches one domain while it is entered, and asks Gangway nothing."""

    def __init__(self, lab, name):
        self._lab, self._name = lab, name
        self.hosts = Hosts(lab)
        self._doubles = []
        self._last_alive = {}  # by pid: when it was last seen able to run
        self._over = threading.Event()
        self._threads = [threading.Thread(target=w) for w in (self._ask_libvirt, self._note_lives)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        for thread in self._threads:
            thread.join()

    def _ask_libvirt(self):
        hosts, before = Hosts(self._lab), set()
        while not self._over.wait(0.02):
            copies = hosts.copies(self._name)
            running = {host for host, copy in copies.items() if copy.state == "running"}
            if len(running & before) > 1:  # one round alone could span a handover
                self._doubles.append(sorted(running))
            before = running

    def _note_lives(self):
        ended = set()  # on a busy machine, other processes soon get their ids
        while not self._over.wait(0.01):
            for pid in {line["pid"] for line in self._lab.log(self._name)} - ended:
                now = time.monotonic_ns()
                if not processes.is_alive(pid):
                    ended.add(pid)
                elif not processes.is_stopped(pid):
                    self._last_alive[pid] = now

    def _runs(self):
        """Each stretch for which a copy ran, by its own log. A killed one logs no end."""
        lines = self._lab.log(self._name)
        for index, line in enumerate(lines):
            if line["event"] != "pause":
                own = (each for each in lines[index + 1 :] if each["pid"] == line["pid"])
                last_alive = self._last_alive.get(line["pid"], line["monotonic_ns"])
                end = next(own, {"monotonic_ns": last_alive})["monotonic_ns"]
                yield line["monotonic_ns"], end, line["host"]

    def assert_never_ran_twice(self):
        assert not self._doubles, f"libvirt had it running on {self._doubles[0]}"
        runs = sorted(self._runs())
        for (_, end, first), (begin, _, second) in zip(runs, runs[1:]):
            assert end <= begin, f"it ran on {first} and {second} for {(end - begin) / 1e6:.0f} ms"

    def assert_never_changed(self):
        """At each resume, its memory was that of a pause. Its own checks have all passed."""
        paused_with = set()
        for line in self._lab.log(self._name):
            if line["event"] == "pause":
                paused_with.add(line["sha256"])
            elif line["event"] == "resume":
                assert line["sha256"] in paused_with, f"it resumed on {line['host']} changed"
        assert all(verdict == "ok" for _, verdict in self._checks())

    def _checks(self):
        return qemu_guests.checks(self._lab.layout, self._name)

    def boots(self):
        return sum(line["event"] == "start" for line in self._lab.log(self._name))

    def wait_until_in_one_place(self, autostart, states=("running",), seconds=120, off=()):
        """Returns the only host that has anything of the domain, and its state there. The hosts that
        are `off` do not count."""
        deadline, since = time.monotonic() + seconds, math.inf
        lit = set(self.hosts.uris).difference(off)
        while True:
            copies = {h: copy for h, copy in self.hosts.copies(self._name).items() if h in lit}
            qemus, unsettled = qemu_processes(self._lab, self._name), move_files(self._lab) & lit
            files = {h: found for h in lit if (found := files_of(self._lab, h, self._name))}
            host, copy = next(iter(copies.items()), (None, None))
            settled = (
                len(copies) == 1
                and copy in [Copy(state, True, autostart) for state in states]
                and list(qemus.values()) == [host] * (copy.state != "shut off")
                and list(files) == [host]
                and not unsettled
            )
            since = min(since, time.monotonic()) if settled else math.inf
            if time.monotonic() > since + 1:
                return host, copy.state
            found = f"{copies}; QEMUs {qemus}; files {files}; move files on {unsettled}"
            assert settled or time.monotonic() < deadline, found
            time.sleep(0.1)

    def wait_for_work(self):
        before = len(self._checks())
        wait_for(lambda: len(self._checks()) > before + 1, 300)


@contextlib.contextmanager
def incoming_qemus_held(lab):
    """Each QEMU that is started for a move waits meanwhile. Yields a test of whether one does."""
    gate = lab.folder / "gate"
    gate.touch()
    gate.chmod(0o666)
    scripts = [lab.layout.host(host).libvirt / "etc/lab-incoming" for host in Hosts(lab).uris]
    for script in scripts:
        script.write_text(
            f"echo | dd of={gate} conv=nocreat; while [ -e {gate} ]; do sleep 0.1; done"
        )
    try:
        yield gate.read_text
    finally:
        for file in (*scripts, gate):
            file.unlink(missing_ok=True)  # a loss of power may have taken it

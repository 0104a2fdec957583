"""A running domain with local disks. The test makes its guest's writes, through QEMU's monitor."""

import contextlib
import json
import os
import random
import re
import threading

import libvirt
import libvirt_qemu
from harness import wait_for
from libvirt_relay import CONFIRM, FINISH, RESUME, SUSPEND, relay_calls
from local_files import DESTINATION, IMAGES, MIB, SOURCE, LocalFleet, drive
from virt import move_files

DEFINE, BEGIN, PREPARE = 11, 302, 304  # procedures of libvirt's
SIZE = 64 * MIB
DISKS = {"db.qcow2": "qcow2", "db/data.raw": "raw"}

# Where a move can be held: the host, and what its daemon is about to ask of libvirt.
STEPS = {
    "bulk": (SOURCE, b"block-dirty-bitmap-add"),
    "round": (SOURCE, b"block-dirty-bitmap-clear"),
    "start": (DESTINATION, PREPARE),
    "defining": (DESTINATION, DEFINE),
    "pausing": (SOURCE, SUSPEND),
    "giving up": (SOURCE, b'"live":true|"active":false'),
    "last round": (SOURCE, b"dump-guest-memory"),
    "handed over": (DESTINATION, FINISH),
    "resuming": (DESTINATION, RESUME),
    "committed": (SOURCE, CONFIRM),
}


class RunningFleet(LocalFleet):
    """Its domain "db" has an overlay and a sparse raw file. It writes before each round and pause."""

    def __init__(self, lab, hosts=(1, 1), options="", driver="cache='none'", more="", **libvirt):
        super().__init__(lab, hosts, **libvirt)
        self.random, self.lock = random.Random(1), threading.RLock()
        self.holds, self.is_writing, self.is_stopping = {}, True, False
        base = self.raw("base.raw", SIZE, [(0, 2 * MIB)])
        self.overlay("db.qcow2", IMAGES / "base.raw", "raw", *options.split())
        data = self.raw("db/data.raw", SIZE, [(4096, MIB)])
        self.expected = [bytearray(base.read_bytes()), bytearray(data.read_bytes())]
        self.sync()
        for host in self.uris:
            self._relay(host)
        devices = drive("db.qcow2", form="qcow2") + drive("db/data.raw", "vdb")
        self.start(
            SOURCE, "db", more, devices.replace("<driver ", f"<driver discard='unmap' {driver} ")
        )
        self.change(SOURCE)
        self.wait_until_listed({"db": SOURCE})

    def before_call(self, host, procedure):
        """A test may replace this."""

    def _relay(self, host):
        def on_call(procedure, message):
            self.before_call(host, procedure)
            is_at = (
                lambda what: what == procedure
                or isinstance(what, bytes)
                and re.search(what, message)
            )
            if procedure in (BEGIN, SUSPEND) or is_at(b"block-dirty-bitmap-"):
                with self.lock, contextlib.suppress(libvirt.libvirtError):
                    if self.is_writing and not self.is_stopping:
                        self.change(host, only_if_running=True)
                    self.is_stopping = (
                        procedure == SUSPEND or self.is_stopping and procedure != BEGIN
                    )
            for step, (reached, released) in list(self.holds.items()):
                # The source also ends a job that it has begun only for the domain's XML.
                is_early = step == "committed" and not self.hidden(SOURCE)
                if STEPS[step][0] == host and is_at(STEPS[step][1]) and not is_early:
                    reached.set()
                    released.wait()
            return message

        relay_calls(self.lab, self, host, on_call)
        config = self.lab.layout.host(host).config  # the relay does not outlast a loss of power
        relay = "qemu+unix:///system?socket=/run/relay"
        config.write_text(config.read_text().replace(relay, "qemu:///system"))

    def drain_until(self, step, *options, **keys):
        """Returns the drain, and the event that lets it go on."""
        reached, released = self.holds[step] = threading.Event(), threading.Event()
        drain = self.lab.start_drain("r01", *options, **keys)
        assert reached.wait(120)
        return drain, released

    def monitor(self, host, command, **arguments):
        domain = libvirt.open(self.uris[host]).lookupByName("db")
        order = json.dumps({"execute": command, "arguments": arguments})
        return json.loads(libvirt_qemu.qemuMonitorCommand(domain, order, 0))["return"]

    def io(self, host, disk, command):
        line = f'qemu-io -d /machine/peripheral/virtio-disk{disk}/virtio-backend "{command}"'
        assert not self.monitor(host, "human-monitor-command", **{"command-line": line})

    def change(self, host, only_if_running=False):
        """Writes and flushes some blocks of each disk, and clears one."""
        with self.lock:
            if only_if_running and not self.monitor(host, "query-status")["running"]:
                return
            for disk, expected in enumerate(self.expected):
                for pattern in (0, *self.random.sample(range(1, 256), 3)):
                    unit = self.random.choice((512, 64 << 10))
                    at = self.random.randrange(self.random.choice((MIB, SIZE)) // unit - 3) * unit
                    how = f"-P {pattern}" if pattern else "-z -u"
                    self.io(host, disk, f"aio_write -q {how} {at} {3 * unit}")
                    self.io(host, disk, "aio_flush")  # `write -z` crashes QEMU with an I/O thread
                    expected[at : at + 3 * unit] = bytes([pattern]) * (3 * unit)
                self.io(host, disk, "flush")

    def write_noise(self, size):
        """To the start of the raw disk. It does not compress."""
        noise = self.lab.layout.guests / "noise"
        noise.parent.mkdir(exist_ok=True)
        noise.write_bytes(self.random.randbytes(size))
        with self.lock:
            self.io(SOURCE, 1, f"write -q -s {noise} 0 {size}")
            self.io(SOURCE, 1, "flush")
            self.expected[1][:size] = noise.read_bytes()

    @contextlib.contextmanager
    def filled(self, host):
        with open(filler := self.images(host).parent / "filler", "wb") as file:
            for step in (1 << power for power in range(36, 11, -1)):
                with contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
        try:
            yield
        finally:
            filler.unlink()

    def assert_has_all_writes(self, host):
        with self.lock:
            for (name, form), expected in zip(DISKS.items(), self.expected):
                (file := self.lab.folder / "expected").write_bytes(expected)
                compare = ["qemu-img", "compare", "-U", "-f", form, "-F", "raw"]
                self.tool(host, *compare, IMAGES / name, file)

    def assert_whole_on_one_host(self):
        """Returns that host. The domain runs there afterwards."""
        wait_for(lambda: not move_files(self.lab))
        (keeper,) = self.copies("db")
        domain = self.domain(keeper, "db")
        if not domain.isActive():
            domain.create()
        assert self.copy(keeper, "db").state == "running"
        self.change(keeper)
        self.assert_has_all_writes(keeper)
        for host in self.uris:
            left = lambda: set(self.hidden(host)) - set(self.hidden(host, ".old"))
            wait_for(
                lambda: not left() and (host == keeper) == (DISKS.keys() <= {*self.names(host)})
            )
            assert host == keeper or not DISKS.keys() & {*self.names(host)}
            assert "a broken promise" not in self.log(host)
        domain.destroy()
        self.tool(keeper, "qemu-img", "check", IMAGES / "db.qcow2")
        domain.create()
        return keeper

    def why_it_stayed(self, drain):
        assert drain.wait(300) != 0
        return (self.lab.layout.drain_reports / "0.json").read_text()

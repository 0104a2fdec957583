"""Holds a domain's move in its last rounds, and gives its guest orders."""

import contextlib
import json
import os
import struct
import threading
import tomllib

import libvirt
from domains import Fleet, disk
from gangway_lab import processes, tables
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from libvirt_relay import SUSPEND, relay_calls
from virt import has_no_job, libvirtd_of, qemu_processes

SOURCE = "r01-h01"
# The instructions that write an order to a port, and the order.
POWER_OFF, SLEEP = ("ba0406ef", 0x2000), ("ba0406ef", 0x2400)
PANIC, ARM_WATCHDOG, EJECT_DIMM = ("ba0505ee", 1), ("ba4304ee", 15), ("ba140aee", 8)


class Guest:
    """A domain whose boot sector polls its second sector, and carries out one order from there."""

    def __init__(self, fleet, name, order=POWER_OFF, more="", devices="", halts=True):
        lab = fleet.lab
        self.name, self._fleet, self._order = name, fleet, order[1]
        code = (
            "31c08ed88ec0"  # xor ax, ax; mov ds, ax; mov es, ax
            f"fb{'f4' if halts else '90'}"  # again: sti; hlt or nop
            "b80102bb007eb90200ba8000cd13"  # read the second sector to 0x7e00
            "31f68736007e85f674e6"  # take its first word into si, and leave 0; jz again
            "b80103cd13"  # write the sector back
            f"89f0{order[0]}ebd9"  # out port, si; jmp again
        )
        self._disk = lab.layout.guests / f"{name}.img"
        sector = bytes.fromhex(code).ljust(510, b"\0") + b"\x55\xaa"
        self._disk.write_bytes(sector.ljust(1 << 20, b"\0"))
        # With a spec, the lab's probe in QEMU logs its runs and heeds breakpoints.
        spec = {"seed": 1, "name": name, "number": 1, "vms": {"name": name, "memory": 32 << 20}}
        spec["log"] = str(lab.layout.guest_log(name))
        lab.layout.guest_spec(name).write_text(json.dumps(spec))
        self.domain = fleet.start(SOURCE, name, more, disk(self._disk) + devices)
        wait_for(lambda: fleet.running().get(name) == SOURCE)

    def obey(self):
        with open(self._disk, "r+b") as file:
            file.seek(512)
            file.write(struct.pack("<H", self._order))
        wait_for(lambda: self._disk.read_bytes()[512:514] == b"\0\0", 120)

    def has_job(self):
        return not has_no_job(self.domain)

    def states(self):
        """By rack."""
        return {host[:3]: copy.state for host, copy in self._fleet.copies(self.name).items()}

    def aborts(self):
        lines = self._fleet.log(SOURCE).splitlines()
        return "\n".join(x for x in lines if "aborted" in x and f"guest={self.name} " in x)


def patient_fleet(lab, hosts=(1, 2)):
    """Its moves go on while their destination's daemon is stopped for a while."""
    fleet = Fleet(lab, hosts)
    for host in lab.hosts():
        file = lab.layout.host(host).config
        file.write_text(tables.dumps(tomllib.loads(file.read_text()) | {"failure_timeout": "30s"}))
    fleet.restart(list(lab.hosts()))
    return fleet


@contextlib.contextmanager
def after_quiet_stop(lab, name, max_pause="60s"):
    """Starts a drain, and stops the destination's daemon. Yields the drain and that host."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, "stopping", None)
    drain = lab.start_drain("r01", max_pause=max_pause)
    wait_for(lambda: breakpoints.caught_on(name, "stopping"), 120)
    (destination,) = set(qemu_processes(lab, name).values()) - {SOURCE}
    lab.command("strike", "pause", destination)
    breakpoints.release(name, "stopping", None)
    try:
        yield drain, destination
    finally:
        lab.command("undo", "pause")


@contextlib.contextmanager
def as_the_pause_begins(lab, name, start_drain):
    """Holds a default move once the guest has stopped for its pause, and before QEMU saves it."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, "stopping", None)
    try:
        start_drain()
        wait_for(lambda: breakpoints.caught_on(name, "stopping"), 120)
        breakpoints.pass_once(name, "stopping")  # the quiet stop
        wait_for(lambda: breakpoints.caught_on(name, "stopping"), 120)
        yield
    finally:
        breakpoints.release(name, "stopping", None)


def has_migration_job(domain):
    """libvirt may fail to describe a job as that ends."""
    with contextlib.suppress(libvirt.libvirtError):
        return domain.jobStats().get("operation") == libvirt.VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT


def is_ready_to_save(lab, domain):
    """The anchor of its job is started when the job's checks have passed."""
    return any(
        lab.layout.host(SOURCE).libvirt_run.glob(f"libvirt/gangway/{domain.UUIDString()}.unused")
    )


@contextlib.contextmanager
def in_last_rounds(lab, guest, max_pause="60s"):
    """The same, once the guest runs again and has the job in which it will be saved."""
    with after_quiet_stop(lab, guest.name, max_pause) as held:
        wait_for(lambda: is_ready_to_save(lab, guest.domain), 120)
        yield held


class HeldCalls:
    """Holds the source's calls to its libvirtd. It restarts that daemon."""

    def __init__(self, lab, fleet):
        self._hold = lambda procedure, message: None
        relay_calls(lab, fleet, SOURCE, lambda *call: self._hold(*call) or call[1])

    @contextlib.contextmanager
    def before(self, is_wanted, start):
        """Calls start(), and yields its result while the first wanted call is held."""
        reached, released = threading.Event(), threading.Event()

        def hold(procedure, message):
            if is_wanted(procedure, message):
                reached.set()
                released.wait()

        self._hold = hold
        try:
            started = start()
            wait_for(reached.is_set, 120)
            yield started
        finally:
            released.set()

    def before_the_stop(self, start):
        """The daemon has had its last look at the guest, which still runs."""
        return self.before(lambda procedure, _: procedure == SUSPEND, start)

    def before_command(self, command, start):
        """Of QEMU's monitor."""
        return self.before(lambda _, message: f'"{command}"'.encode() in message, start)


def destroy_in_its_move(domain):
    """libvirtd 9.0 crashes now and then if a domain ends in a migration job.
    What follows must hold without libvirtd, or call restart_crashed_libvirtd() as it waits."""
    may_crash = domain.connect().getLibVersion() // 1000 == 9_000
    try:
        domain.destroy()
    except libvirt.libvirtError:
        if domain.connect().isAlive() or not may_crash:
            raise


def restart_crashed_libvirtd(fleet):
    """As systemd would. A source cannot settle its move without it."""
    if not processes.is_alive(libvirtd_of(fleet.lab, SOURCE)):
        assert "GANGWAY_LAB_OVERLAY" not in os.environ, "a newer libvirtd has crashed"
        fleet.lab.command("strike", "kill-libvirtd", SOURCE)
        fleet.lab.command("undo", "kill-libvirtd")
        fleet.wait_for_libvirtd(SOURCE)

"""Real guests: the Linux of lab/linux under stock libvirt and QEMU.

A probe inside QEMU keeps the same logs as an emulated guest does. The proof comes from the guest's
own checks on its console, and from a TCP connection that the lab keeps open to it.
"""

import base64
import collections
import json
import re
import time
import zlib

from . import libvirt_host, linux, processes
from .errors import LabError
from .layout import guest_parts, read_lines

_TIMEOUT = 300  # seconds, for a guest to boot and finish a round of its work


def check_available():
    if not (guest_parts() / "root.raw").exists():
        raise LabError("this scenario has QEMU guests; run `make linux-guest` first")


def seed_of(scenario, guest):
    return zlib.crc32(f"{scenario.seed} {guest.name}".encode())


def command_line(layout, scenario, guest, guest_network):
    """The guest kernel's, from which lab/linux/work takes its job."""
    seed = seed_of(scenario, guest)
    # Without no_timer_check, Linux may give up booting on a busy machine.
    words = ["console=ttyS0 quiet no_timer_check", f"lab_role={guest.family.qemu} lab_seed={seed}"]
    words.append("maxcpus=1")  # lab/linux/init starts the others, and says why
    if guest_network:
        words.append(f"lab_address={guest_network.addresses[guest.name]}")
    if guest.family.own_disk:
        letter = {"scripted": "a", "disk": "c"}.get(guest.family.qemu, "b")
        words.append(f"lab_own_disk=/dev/vd{letter}")
    if guest.family.disks:
        words.append(f"lab_local_disks={','.join(disk.device for disk in guest.family.disks)}")
    if guest.family.uses:
        words.append(f"lab_spec={base64.b64encode(_script(layout, guest).encode()).decode()}")
    return " ".join(words)


def _script(layout, guest):
    """As much of its spec as the guest needs. A kernel's command line is short."""
    spec = json.loads(layout.guest_spec(guest.name).read_text())
    pools = {name: spec["pools"][name] for name in guest.family.pools}
    vms = {key: value for key, value in spec["vms"].items() if key != "hardware"}
    script = {"seed": spec["seed"], "name": guest.name, "vms": vms, "pools": pools}
    return json.dumps(script, separators=(",", ":"))


def checks(layout, name):
    """The (job, verdict) of each check that the guest has made, in all its lives."""
    console = layout.guest_console(name).read_text(errors="replace")
    return re.findall(r"check (\w+) (ok|FAILED)", console)


def _wait_for_checks(layout, guests, before, rounds):
    """Those that have reported on each of their jobs that many times, beyond the checks `before`."""

    def reported(guest):
        jobs = [job for job, _ in checks(layout, guest.name)[before.get(guest.name, 0) :]]
        if guest.family.is_tiny():  # it checks only when it is asked
            return bool(jobs)
        awaited = ("memory", guest.family.qemu, *(disk.device for disk in guest.family.disks))
        return min(map(jobs.count, awaited)) >= rounds

    deadline = time.monotonic() + _TIMEOUT
    while not all(map(reported, guests)) and time.monotonic() < deadline:
        time.sleep(0.2)
    return [guest for guest in guests if reported(guest)]


def wait_until_working(layout, guests):
    working = {guest.name for guest in _wait_for_checks(layout, guests, {}, rounds=1)}
    for guest in guests:
        if guest.name not in working:
            last_words = layout.guest_console(guest.name).read_text(errors="replace")[-1000:]
            raise LabError(f"{guest.name} did not boot; its console ends {last_words!r}")


def with_snapshots(guests):
    """The floor of the others is that of their script, without the pages of their kernels."""
    return [guest for guest in guests if guest.family.qemu and not guest.family.uses]


def take_snapshots(layout, guests):
    """For the floor, since they cannot be replayed. They run on meanwhile."""

    def take(guest):
        pid = read_lines(layout.guest_log(guest.name))[-1]["pid"]
        block = guest.family.memory // guest.family.hardware.numa
        processes.copy_ram(pid, block, layout.guest_snapshot(guest.name))

    linux.in_parallel(take, with_snapshots(guests))


def _was_restarted(layout, name):
    events = [line["event"] for line in read_lines(layout.guest_log(name))]
    return "start" in events[1:]


def check_anew(layout, guests):
    """Has each check all of its memory. Returns, for those that do, whether every check has passed."""
    before = {guest.name: len(checks(layout, guest.name)) for guest in guests}
    asks = collections.defaultdict(list)
    for guest in guests:
        if guest.family.uses or guest.family.is_tiny():
            host = read_lines(layout.guest_log(guest.name))[-1]["host"]
            asks[host].append(f"inject-nmi {guest.name}")
    linux.in_parallel(lambda h: libvirt_host.virsh(layout.host(h), ";".join(asks[h])), asks)
    # Only the second round from now on is sure to have begun after the guest was asked.
    before |= {g.name: len(checks(layout, g.name)) for g in guests if not g.family.is_tiny()}
    return {
        guest.name: all(verdict == "ok" for _, verdict in checks(layout, guest.name))
        for guest in _wait_for_checks(layout, guests, before, rounds=2)
    }


def write_proofs(layout, guests, copies, guest_network):
    """Adds the `proof` line that an emulated guest would write itself."""
    last = {guest.name: read_lines(layout.guest_log(guest.name))[-1] for guest in guests}
    running = [
        guest
        for guest in guests
        if last[guest.name]["event"] != "pause"
        and any(copy["pid"] == last[guest.name]["pid"] for copy in copies[guest.name])
    ]
    for name, ok in check_anew(layout, running).items():
        called = guest_network and name in guest_network.addresses
        called = called and not _was_restarted(layout, name)
        line = {key: last[name][key] for key in ("host", "pid", "writes")} | {
            "event": "proof",
            "monotonic_ns": time.monotonic_ns(),
            "ok": ok,
            "connection_kept": guest_network.is_kept(name) if called else None,
        }
        with open(layout.guest_side_log(name), "a") as side_log:
            side_log.write(json.dumps(line) + "\n")

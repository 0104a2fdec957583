"""Real guests: the Linux of lab/linux under stock QEMU, with software emulation.

A probe inside QEMU keeps the same logs as an emulated guest does. The proof comes from the guest's
own checks on its console, and from a TCP connection that the lab keeps open to it.
"""

import json
import re
import shlex
import shutil
import time
import zlib

from . import linux, processes
from .errors import LabError
from .layout import guest_parts as folder
from .layout import read_lines

_TIMEOUT = 300  # seconds, for a guest to boot and finish a round of its work


def among(scenario):
    return [guest for guest in scenario.guests if guest.family.qemu]


def check_available():
    if not (folder() / "root.raw").exists() or not shutil.which("qemu-system-x86_64"):
        raise LabError("this scenario has QEMU guests; run `make linux-guest` first")


def write_launcher(layout, host):
    """A host's `qemu_program`. Its -D tells the lab whose process this is."""
    home = layout.host(host).home
    home.mkdir(parents=True, exist_ok=True)
    quote = lambda path: shlex.quote(str(path))
    launcher = home / "qemu"
    launcher.write_text(
        "#!/bin/sh\n"
        f"export GANGWAY_LAB_HOST={host} GANGWAY_LAB_GUESTS={quote(layout.guests)}\n"
        f'export LD_PRELOAD="$LD_PRELOAD":{quote(folder() / "libqemu_probe.so")}\n'
        f'exec qemu-system-x86_64 -D {quote(home / "qemu.log")} "$@"\n'
    )
    launcher.chmod(0o755)
    return launcher


def command_line(scenario, guest, guest_network):
    """The guest kernel's, from which lab/linux/work takes its job."""
    seed = zlib.crc32(f"{scenario.seed} {guest.name}".encode())
    # Without no_timer_check, Linux may give up booting on a busy machine.
    words = ["console=ttyS0 quiet no_timer_check", f"lab_role={guest.family.qemu} lab_seed={seed}"]
    if guest_network:
        words.append(f"lab_address={guest_network.addresses[guest.name]}")
    return " ".join(words)


def definition(layout, scenario, guest, guest_network):
    """The `qemu` table for `gangway vm create`. Without a guest network, the guest has no network."""
    role = guest.family.qemu
    shared = {"format": "raw", "read_only": True}
    disks = [{"path": folder() / "root.raw", "cache": "writeback", **shared}]
    if role == "disk":
        pattern = guest.family.pattern or folder() / "pattern.raw"
        disks.append({"path": pattern, "cache": "none", **shared})
    if guest.family.own_disk:
        with open(layout.guest_disk(guest.name), "wb") as disk:
            disk.truncate(1 << 20)
        disks.append({"path": layout.guest_disk(guest.name), "format": "raw"})
    return {
        "accelerator": "tcg",
        "kernel": folder() / "kernel",
        "initrd": folder() / "initrd",
        "command_line": command_line(scenario, guest, guest_network),
        "disks": disks,
        "networks": [{"bridge": guest_network.BRIDGE}] if guest_network else None,
        "console_log": layout.guest_console(guest.name),
    }


def checks(layout, name):
    """The (job, verdict) of each check that the guest has made, in all its lives."""
    console = layout.guest_console(name).read_text(errors="replace")
    return re.findall(r"check (\w+) (ok|FAILED)", console)


def wait_for_checks(layout, guests, rounds=1):
    """Those that have, from now, reported on each of their jobs that many times."""
    before = {guest.name: len(checks(layout, guest.name)) for guest in guests}

    def reported(guest):
        jobs = [job for job, _ in checks(layout, guest.name)[before[guest.name] :]]
        return min(jobs.count("memory"), jobs.count(guest.family.qemu)) >= rounds

    deadline = time.monotonic() + _TIMEOUT
    while not all(map(reported, guests)) and time.monotonic() < deadline:
        time.sleep(0.2)
    return [guest for guest in guests if reported(guest)]


def wait_until_working(layout, guests):
    working = wait_for_checks(layout, guests)
    for guest in guests:
        if guest not in working:
            raise LabError(f"{guest.name} did not boot; see {layout.guest_console(guest.name)}")


def take_snapshots(layout, guests):
    """For the floor, since they cannot be replayed. They run on meanwhile."""

    def take(guest):
        pid = read_lines(layout.guest_log(guest.name))[-1]["pid"]
        block = guest.family.memory // guest.family.hardware.numa
        processes.copy_ram(pid, block, layout.guest_snapshot(guest.name))

    linux.in_parallel(take, guests)


def _was_restarted(layout, name):
    events = [line["event"] for line in read_lines(layout.guest_log(name))]
    return any("pause" not in pair for pair in zip(events, events[1:]))


def write_proofs(layout, guests, copies, guest_network):
    """Adds the `proof` line that an emulated guest would write itself."""
    last = {guest.name: read_lines(layout.guest_log(guest.name))[-1] for guest in guests}
    running = [
        guest
        for guest in guests
        if last[guest.name]["event"] != "pause"
        and any(copy["pid"] == last[guest.name]["pid"] for copy in copies[guest.name])
    ]
    # The second round is one that began after now.
    for guest in wait_for_checks(layout, running, rounds=2):
        called = guest_network and not _was_restarted(layout, guest.name)
        line = {key: last[guest.name][key] for key in ("host", "pid", "writes")} | {
            "event": "proof",
            "monotonic_ns": time.monotonic_ns(),
            "ok": all(verdict == "ok" for _, verdict in checks(layout, guest.name)),
            "connection_kept": guest_network.is_kept(guest.name) if called else None,
        }
        with open(layout.guest_side_log(guest.name), "a") as side_log:
            side_log.write(json.dumps(line) + "\n")

"""The last look at the guests: where the ledger has them, which processes live, and their proofs."""

import signal
import struct
import time

from . import processes, qemu_guests
from .errors import LabError
from .layout import read_lines


def count_writes(layout, scenario):
    return {
        guest.name: struct.unpack_from("<Q", layout.guest_counter(guest.name).read_bytes())[0]
        for guest in scenario.guests
    }


def take(cluster, timeout):
    """Waits up to `timeout` seconds for recovery to end, and then records what there is."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            vms = {vm["name"]: vm for vm in cluster.client.vms()}
        except LabError:
            vms = None
        copies = cluster.guest_copies()
        if _settled(cluster.layout, vms, copies) or time.monotonic() > deadline:
            break
        time.sleep(0.2)
    asked = time.monotonic_ns()
    real_names = {guest.name for guest in cluster.real_guests}
    ask_for_proofs(cluster.layout, {n: each for n, each in copies.items() if n not in real_names})
    qemu_guests.write_proofs(cluster.layout, cluster.real_guests, copies, cluster.guest_network)
    cluster.events.add("final_check", ns=asked, vms=vms, copies=copies)


def _settled(layout, vms, copies):
    def runs(name):
        vm, last = vms[name], read_lines(layout.guest_log(name))[-1]
        return (
            copies[name] == [{"host": vm["host"], "pid": last["pid"]}]
            and last["event"] != "pause"
            and vm["state"] == "running"
            and not vm.get("destination")
        )

    return vms is not None and all(runs(name) for name in copies if name in vms)


def copies_among(pids, layout, names):
    """The guest of which each of those processes is a copy, if it is one."""
    by_spec = {str(layout.guest_spec(name)): name for name in names}
    by_spec |= {f"guest={name},debug-threads=on": name for name in names}  # QEMU's -name
    return [
        (by_spec[word], pid) for pid in pids for word in processes.arguments(pid) if word in by_spec
    ]


def ask_for_proofs(layout, copies):
    """Returns once each copy that has ever run has answered in its side log, or is long overdue."""
    asked = time.monotonic_ns()
    waiting = []
    for name, alive in copies.items():
        ran = {(line["host"], line["pid"]) for line in read_lines(layout.guest_log(name))}
        waiting += [(name, copy["pid"]) for copy in alive if (copy["host"], copy["pid"]) in ran]
    processes.send([pid for _, pid in waiting], signal.SIGUSR1)

    def answered(name, pid):
        return not processes.is_alive(pid) or any(
            line["event"] == "proof" and line["pid"] == pid and line["monotonic_ns"] > asked
            for line in read_lines(layout.guest_side_log(name))
        )

    deadline = time.monotonic() + 300
    for name, pid in waiting:
        while not answered(name, pid) and time.monotonic() < deadline:
            time.sleep(0.01)

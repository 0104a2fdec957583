"""The last look at the guests: where Gangway lists them, which processes live, and their proofs."""

import contextlib
import signal
import struct
import time

from . import disk_check, processes, qemu_guests
from .errors import LabError
from .layout import read_lines


def count_writes(layout, scenario):
    return {
        guest.name: struct.unpack_from("<Q", layout.guest_counter(guest.name).read_bytes())[0]
        for guest in scenario.guests
    }


def take(cluster, has_power, timeout):
    """Waits up to `timeout` seconds for recovery to end, and then records what there is."""
    deadline = time.monotonic() + timeout
    while True:
        found = _look(cluster, has_power)
        if _settled(cluster, **found) or time.monotonic() > deadline:
            break
        _start_stopped_domains(cluster, found)
        time.sleep(0.2)
    asked, copies = time.monotonic_ns(), found["copies"]
    real_names = {guest.name for guest in cluster.real_guests}
    ask_for_proofs(cluster.layout, {n: each for n, each in copies.items() if n not in real_names})
    qemu_guests.write_proofs(cluster.layout, cluster.real_guests, copies, cluster.guest_network)
    cluster.events.add("final_check", ns=asked, **found, disks=_check_disks(cluster, **found))


def _check_disks(cluster, copies, definitions, **_):
    """Checks the files that each domain runs on, or else those that it could be started from."""

    def check(guest):
        running = {copy["host"] for copy in copies[guest.name]}
        last = read_lines(cluster.layout.guest_log(guest.name))[-1]["host"]
        hosts = [last] if last in running else definitions[guest.name] or [last]
        return [each for host in hosts for each in disk_check.problems(cluster.layout, guest, host)]

    return {guest.name: check(guest) for guest in cluster.real_guests if guest.family.disks}


def _look(cluster, has_power):
    try:
        vms = {vm["name"]: vm for vm in cluster.client.vms()}
    except LabError:
        vms = None

    def definitions(name):
        found = {host.name: host.definition_of(name) for host in cluster.libvirt_hosts}
        return {host: definition for host, definition in found.items() if definition}

    with cluster.lock:
        return {
            "vms": vms,
            "copies": cluster.guest_copies(),
            "definitions": {guest.name: definitions(guest.name) for guest in cluster.real_guests},
            "off": [name for name in cluster.hosts if not has_power(name)],
        }


def _start_stopped_domains(cluster, found):
    """Starts each domain that a loss of power has stopped, as its administrator would.

    It tries every host that has the definition. All but one must refuse.
    """
    cuts = [event["ns"] for event in cluster.events.read() if event["event"] == "power-off"]
    for name, hosts in found["definitions"].items():
        last = read_lines(cluster.layout.guest_log(name))[-1]
        if found["copies"][name] or max(cuts, default=0) < last["monotonic_ns"]:
            continue
        for host in set(hosts).difference(found["off"]):
            began = time.monotonic_ns()
            with contextlib.suppress(LabError):
                cluster.hosts[host].libvirt.virsh("start", name)
                cluster.events.add("virsh-start", ns=began, guest=name, host=host)


def _settled(cluster, vms, copies, definitions, off):
    def runs(name):
        vm, last = vms[name], read_lines(cluster.layout.guest_log(name))[-1]
        return (
            copies[name] == [{"host": vm["host"], "pid": last["pid"]}]
            and last["event"] != "pause"
            and vm["state"] == "running"
            and not vm.get("destination")
        )

    def is_at_rest(guest):
        name = guest.name
        if name not in definitions:
            return name not in vms or runs(name)
        lit = [each for host, each in definitions[name].items() if host not in off]
        if not lit:  # it waits for its host's power
            return not copies[name] and vms.get(name, {}).get("state") != "running"
        return (
            lit == [{"autostart": guest.family.hardware.autostart}] and name in vms and runs(name)
        )

    return vms is not None and all(map(is_at_rest, cluster.scenario.guests))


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

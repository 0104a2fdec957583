"""What a KVM host does to its domains while they move, and the counters that show that it did."""

import contextlib
import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

from gangway_lab import linux

_MEMORY = Path("/sys/kernel/mm")
_GUESTS_BRIDGE, _OWN_ADDRESS, _ECHO_PORT = "guests", "172.16.255.1/16", 7


def qemu_of(lab, name):
    return lab.log(name)[-1]["pid"]


def kvm_counter(pid, counter):
    """Raises OSError or StopIteration once that QEMU has gone."""
    return int(next(Path("/sys/kernel/debug/kvm").glob(f"{pid}-*/{counter}")).read_text())


def huge_pages(pid):
    summary = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return int(re.search(r"AnonHugePages: *(\d+)", summary)[1]) // 2048


def host_counters():
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {name: int(counts[name]) for name in ("pswpout", "pswpin", "cow_ksm")} | {
        "ksm_sharing": int((_MEMORY / "ksm/pages_sharing").read_text())
    }


def start_ksm():
    for name, value in {"pages_to_scan": 2000, "sleep_millisecs": 50, "run": 1}.items():
        (_MEMORY / "ksm" / name).write_text(str(value))


def repeat(step, seconds):
    """Calls it until the process ends. A step fails while its domain changes hosts."""

    def forever():
        while True:
            with contextlib.suppress(OSError):
                step()
            time.sleep(seconds)

    threading.Thread(target=forever, daemon=True).start()


def start_swapping():
    subprocess.run("mkswap -q /dev/vdb && swapon /dev/vdb", shell=True, check=True)
    Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+memory")
    repeat(lambda: Path("/sys/fs/cgroup/job/memory.reclaim").write_text("16M swappiness=200"), 2)


class Flood:
    """Has the guest at that address echo as much as it can, through vhost-net."""

    def __init__(self, netns, address):
        self.bytes, self.intact = 0, True
        subprocess.run(
            ["ip", "-n", netns, "address", "replace", _OWN_ADDRESS, "dev", _GUESTS_BRIDGE]
        )
        threading.Thread(target=self._run, args=(netns, address), daemon=True).start()

    def _run(self, netns, address):
        linux.enter_network(os.open(f"/run/netns/{netns}", os.O_RDONLY))
        try:
            connection = socket.create_connection((address, _ECHO_PORT))
            while True:
                sent = os.urandom(32 << 10)
                connection.sendall(sent)
                self.intact &= connection.recv(len(sent), socket.MSG_WAITALL) == sent
                self.bytes += len(sent)
                time.sleep(0.05)
        except OSError:
            self.intact = False

"""What a KVM host does to its domains while they move, and the counters that show that it did."""

import contextlib
import ctypes
import fcntl
import os
import random
import re
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gangway_lab import linux

RAM_BYTES = 256 << 20
_KVM = Path("/sys/kernel/debug/kvm")
_GUESTS_BRIDGE, _OWN_ADDRESS, _ECHO_PORT = "guests", "172.16.255.1/16", 7
_PIDFD_GETFD, _PROCESS_MADVISE, _MADV_PAGEOUT = 438, 440, 21
_PAGEMAP_SCAN, _PROTECT_MATCHING, _MUST_BE_TRACKED, _WRITTEN_AND_PRESENT = 0xC0606610, 1, 2, 0b1010
_syscall = ctypes.CDLL(None).syscall


def qemu_of(lab, name):
    return lab.log(name)[-1]["pid"]


def kvm_counter(pid, counter):
    """Raises OSError or StopIteration once that QEMU has gone."""
    return int(next(_KVM.glob(f"{pid}-*/{counter}")).read_text())


def _field(file, name):
    return int(re.search(rf"^{name}:?\s*(\d+)", Path(file).read_text(), re.MULTILINE)[1])


def huge_pages(pid):
    return _field(f"/proc/{pid}/smaps_rollup", "AnonHugePages") // 2048


def _ram_of(pid):
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        begin, end = (int(address, 16) for address in line.split()[0].split("-"))
        if end - begin == RAM_BYTES:
            return begin
    raise OSError("it has no RAM yet")


def _in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _repeat_for_each_qemu(step, seconds):
    """Until the process ends. It includes destinations. A step fails when its QEMU has gone."""

    def forever():
        while True:
            for folder in _KVM.glob("*-*"):
                with contextlib.suppress(OSError, StopIteration):
                    step(int(folder.name.split("-")[0]))
            time.sleep(seconds)

    _in_background(forever)


def connect(lab, name, port):
    address = re.search(r"lab_address=([\d.]+)", lab.layout.guest_domain(name).read_text())[1]
    netns = lab.hosts()["r01-h01"]["netns"]
    subprocess.run(["ip", "-n", netns, "address", "replace", _OWN_ADDRESS, "dev", _GUESTS_BRIDGE])

    def inside():
        linux.enter_network(os.open(f"/run/netns/{netns}", os.O_RDONLY))
        return socket.create_connection((address, port))

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(inside).result()


class Feature:
    """Begins when it is made. A drain has covered it if its count has grown meanwhile."""

    events = 0

    def __init__(self, lab):
        pass

    def is_ready(self, pid):
        """A drain waits until this is true of each domain's QEMU."""
        return True

    def count(self):
        return self.events


class Network(Feature):
    """Has each guest echo as much as it can, through vhost-net. Counts bytes."""

    intact = True

    def __init__(self, lab):
        for name in lab.vms():
            _in_background(self._flood, connect(lab, name, _ECHO_PORT))

    def _flood(self, connection):
        with contextlib.suppress(OSError):
            while self.intact:
                sent = os.urandom(32 << 10)
                connection.sendall(sent)
                if connection.recv(len(sent), socket.MSG_WAITALL) != sent:
                    break
                self.events += len(sent)
                time.sleep(0.05)
        self.intact = False


class Macvtap(Feature):
    """Counts the frames that macvtaps have received."""

    def __init__(self, lab):
        self._frames = {}
        _repeat_for_each_qemu(self._note, 0.2)

    def _note(self, pid):
        devices = Path(f"/proc/{pid}/net/dev").read_text()
        self._frames[pid] = sum(map(int, re.findall(r"macvtap\d+: *\d+ +(\d+)", devices)))

    def count(self):
        return sum(list(self._frames.values()))


class Vsock(Feature):
    """Echoes what the guests send through vhost-vsock. Counts bytes."""

    def __init__(self, lab):
        _in_background(self._serve)

    def _serve(self):
        listener = socket.socket(socket.AF_VSOCK)
        listener.bind((socket.VMADDR_CID_ANY, _ECHO_PORT))
        listener.listen()
        while True:
            _in_background(self._echo, listener.accept()[0])

    def _echo(self, connection):
        with connection, contextlib.suppress(OSError):
            while data := connection.recv(1 << 16):
                connection.sendall(data)
                self.events += len(data)


class Balloon(Feature):
    """Counts the pages that the guests' processors have had QEMU discard, one at a time."""

    _EVENT = Path("/sys/kernel/debug/tracing/events/syscalls/sys_enter_madvise")
    _TRIGGER = 'hist:keys=len_in if behavior == 4 && comm ~ "CPU*"'

    def __init__(self, lab):
        if "hist" not in (self._EVENT / "hist").read_text():
            (self._EVENT / "trigger").write_text(self._TRIGGER)

    def _pages_by_size(self):
        rows = re.findall(r"len_in: *(\d+) } hitcount: *(\d+)", (self._EVENT / "hist").read_text())
        return {int(size): int(size) // 4096 * int(calls) for size, calls in rows}

    def count(self):
        return self._pages_by_size().get(4096, 0)


class Reporting(Balloon):
    """Counts the pages that were discarded in larger blocks."""

    def count(self):
        return sum(pages for size, pages in self._pages_by_size().items() if size > 4096)


class Swap(Feature):
    """Keeps sending random parts of the guests' RAM to swap. Counts the pages that came back."""

    def __init__(self, lab):
        subprocess.run("mkswap -q /dev/vdb && swapon /dev/vdb", shell=True, check=True)
        Path("/sys/fs/cgroup/cgroup.subtree_control").write_text("+memory")
        _repeat_for_each_qemu(self._page_out, 0.5)
        # Otherwise they would stay in the swap cache.
        reclaim = Path("/sys/fs/cgroup/job/memory.reclaim")
        _repeat_for_each_qemu(lambda _: reclaim.write_text("16M swappiness=200"), 2)

    def _page_out(self, pid):
        size = 4 << 20
        part = struct.pack("2Q", _ram_of(pid) + random.randrange(0, RAM_BYTES, size), size)
        process = os.pidfd_open(pid)
        _syscall(_PROCESS_MADVISE, process, part, ctypes.c_long(1), _MADV_PAGEOUT, 0)
        os.close(process)

    def is_ready(self, pid):
        return _field(f"/proc/{pid}/status", "VmSwap") >= 4096

    def count(self):
        return _field("/proc/vmstat", "pswpin")


class Ksm(Feature):
    """Counts the writes to merged pages. A drain waits until a tenth of each guest is merged."""

    def __init__(self, lab):
        for name, value in {"pages_to_scan": 4000, "sleep_millisecs": 50, "run": 1}.items():
            Path("/sys/kernel/mm/ksm", name).write_text(str(value))

    def is_ready(self, pid):
        return int(Path(f"/proc/{pid}/ksm_merging_pages").read_text()) >= RAM_BYTES / 4096 / 10

    def count(self):
        return _field("/proc/vmstat", "cow_ksm")


class Hugetlb(Feature):
    """Counts the pages of hugetlbfs that the guests' QEMUs have had."""

    def __init__(self, lab):
        self._kib = {}
        _repeat_for_each_qemu(
            lambda pid: self._kib.update({pid: _field(f"/proc/{pid}/status", "HugetlbPages")}), 0.2
        )

    def count(self):
        return sum(list(self._kib.values())) // 2048


class Cleared(Feature):
    """Clears the soft-dirty bits, as a checkpointing tool would. Counts the times."""

    def __init__(self, lab):
        _repeat_for_each_qemu(self._clear, 0.05)

    def _clear(self, pid):
        Path(f"/proc/{pid}/clear_refs").write_text("4")
        self.events += 1


class Nested(Feature):
    """Counts the entries into the guests' own guests."""

    def __init__(self, lab):
        self._runs = {}
        _repeat_for_each_qemu(
            lambda pid: self._runs.update({pid: kvm_counter(pid, "nested_run")}), 0.2
        )

    def is_ready(self, pid):
        return self._runs.get(pid, 0) > 0

    def count(self):
        return sum(list(self._runs.values()))


class Descriptor(Feature):
    """Hides writes from tracking, through a descriptor that QEMU has and Gangway has no reason to
    trust. It stands for VFIO and the like. Counts the pages whose writes it has hidden."""

    def __init__(self, lab):
        _repeat_for_each_qemu(self._protect_again, 0.1)

    def _protect_again(self, pid):
        files = Path(f"/proc/{pid}/fd").iterdir()
        number = next(int(file.name) for file in files if file.readlink().name == "pagemap")
        ram, process = _ram_of(pid), os.pidfd_open(pid)
        pagemap = _syscall(_PIDFD_GETFD, process, number, 0)
        os.close(process)
        if pagemap >= 0:
            with open(pagemap, "rb", buffering=0):
                for begin, end in self._scan(pagemap, 0, ram, ram + RAM_BYTES):
                    for begin, end in self._scan(pagemap, _PROTECT_MATCHING, begin, end):
                        self.events += (end - begin) // 4096

    @staticmethod
    def _scan(pagemap, flags, begin, end, most=16):
        """The first written ranges. To protect more would take too many of KVM's mappings away."""
        found = (ctypes.c_uint64 * 3 * most)()
        request = [96, flags | _MUST_BE_TRACKED, begin, end, 0, ctypes.addressof(found), most]
        request += [0, 0, _WRITTEN_AND_PRESENT, 0, _WRITTEN_AND_PRESENT]
        count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, bytearray(struct.pack("12Q", *request)))
        return [region[:2] for region in found[:count]]


FEATURES = {
    kind.__name__.lower(): kind
    for kind in (
        Network,
        Macvtap,
        Vsock,
        Balloon,
        Reporting,
        Swap,
        Ksm,
        Hugetlb,
        Cleared,
        Nested,
        Descriptor,
    )
}

"""Control groups that share or limit the cores or the disk of some processes. They need root.

Both versions of the kernel's interface are served. A lab's groups are named after the lab.
"""

import contextlib
import os
import zlib
from pathlib import Path

from . import linux
from .errors import LabError
from .layout import Layout

_ROOT = Path("/sys/fs/cgroup")
_PERIOD_US = 100_000  # the kernel's default
_VERSION_1_NAMES = {"cpu": "cpu", "cpuset": "cpuset", "io": "blkio"}


def _places(controller):
    """This process's own group, and the group in which new ones get that controller."""
    old_name = _VERSION_1_NAMES[controller]
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if old_name in controllers.split(","):
            return (_ROOT / old_name / path[1:],) * 2
        if not controllers:
            own = _ROOT / path[1:]
            for parent in (own, *own.parents):
                delegated = parent / "cgroup.subtree_control"
                if delegated.exists() and controller in delegated.read_text().split():
                    return own, parent
    raise LabError(f"this machine has no {controller} controller for control groups")


def remove_all(prefix):
    """Once their processes have ended."""
    # A daemon that is killed under `--cpu` leaves a group behind. One that is in use stays.
    with contextlib.suppress(LabError):
        own, parent = _places("cpu")
        for group in (*own.glob("gangwayd-*"), *parent.glob(f"{prefix}-*/gangwayd-*")):
            with contextlib.suppress(OSError):
                group.rmdir()
    for controller in _VERSION_1_NAMES:
        with contextlib.suppress(LabError, OSError):
            for group in _places(controller)[1].glob(f"{prefix}-*"):
                group.rmdir()


def put_in_slice(layout, name, pid):
    """Where cores are short, systemd gives a host's services and its domains half of them each.

    Without these two groups the kernel would share by sessions. Each QEMU has its own, so all of a
    lab's daemons together would get as much as one domain.
    """
    with contextlib.suppress(LabError, OSError):
        Group(f"{layout.network_names()}-{name}", "cpu").add(pid)


def confine_domains(layout: Layout, libvirtd: int, cores: set[int]) -> None:
    """Puts libvirtd in the domains' slice, and keeps the QEMUs that it starts on those cores.

    libvirt gives each QEMU the affinity of the whole machine, which only a cpuset can narrow.
    """
    # One name serves both controllers, since version 2 has a process in only one group.
    name = f"machine-{zlib.crc32(str(sorted(cores)).encode()):08x}"
    put_in_slice(layout, name, libvirtd)
    with linux.confined_to(range(os.cpu_count())):
        if os.sched_getaffinity(0) == cores:  # the lab's own cpuset has no others
            return
    with contextlib.suppress(LabError, OSError):
        group = Group(f"{layout.network_names()}-{name}", "cpuset")
        group.use_only(cores)
        group.add(libvirtd)


class Group:
    def __init__(self, name, controller):
        self._home, parent = _places(controller)
        self._path = parent / name
        try:
            self._path.mkdir(exist_ok=True)
        except OSError as error:
            raise LabError(f"slowing a host needs control groups, and so root: {error}") from None
        self._is_version_2 = (self._path / "cgroup.controllers").exists()

    def limit_cores(self, cores):
        """None lifts the limit."""
        quota = cores and round(cores * _PERIOD_US)
        if self._is_version_2:
            self._write("cpu.max", f"{quota or 'max'} {_PERIOD_US}")
        else:
            self._write("cpu.cfs_period_us", _PERIOD_US)
            self._write("cpu.cfs_quota_us", quota or -1)

    def use_only(self, cores: set[int]) -> None:
        self._write("cpuset.cpus", ",".join(map(str, sorted(cores))))
        if not self._is_version_2:  # a new group has no memory nodes, and so takes no process
            self._write("cpuset.mems", (self._path.parent / "cpuset.mems").read_text())

    def limit_writes(self, device, bytes_per_second):
        disk = f"{os.major(device)}:{os.minor(device)}"
        if self._is_version_2:
            self._write("io.max", f"{disk} wbps={bytes_per_second or 'max'}")
        else:
            self._write("blkio.throttle.write_bps_device", f"{disk} {bytes_per_second or 0}")

    def add(self, pid):
        self._write("cgroup.procs", pid)

    def hold_only(self, pids):
        """Puts these in the group, and takes out all others, such as guests that they started."""
        inside = set(map(int, (self._path / "cgroup.procs").read_text().split()))
        for group, movers in ((self._path, set(pids) - inside), (self._home, inside - set(pids))):
            for pid in movers:
                with contextlib.suppress(ProcessLookupError):
                    (group / "cgroup.procs").write_text(str(pid))

    def _write(self, name, value):
        (self._path / name).write_text(str(value))

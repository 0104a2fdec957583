"""Finds, measures and ends the processes that a lab has started, and no others.

The reaper adopts orphans, so everything that it starts stays among its descendants: guests too, which
outlive their daemons.
"""

import contextlib
import os
import re
import signal
import time
import traceback

from . import linux
from .units import MIB, PAGE

_GONE = (FileNotFoundError, ProcessLookupError)


def _read(pid, name):
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.readall()
    except (*_GONE, PermissionError):
        return b""


def _status(pid):
    """The fields of /proc/PID/stat from the state on."""
    return _read(pid, "stat").rpartition(b")")[2].split()


class Process(int):
    """A process id that stands for the process that has it now, and for no later owner of the id."""

    def __new__(cls, pid, fields=None):
        process = super().__new__(cls, pid)
        process.born = _birth(fields or _status(pid))
        return process


def _pinned(pid):
    return pid if isinstance(pid, Process) else Process(pid)


def birth(pid):
    """When that process began, which tells it from a later owner of its id. None if it has ended."""
    return _birth(_status(pid))


def _birth(fields):
    # Most ids go to threads, which have no exit signal. A signal to one would hit its whole process.
    if not fields or fields[35] == b"-1":
        return None
    # A process whose first thread has ended is shown as a zombie while the others still run.
    return fields[19] if fields[0] not in b"ZX" or int(fields[17]) > 1 else None


def is_alive(pid):
    born = _pinned(pid).born
    return born is not None and birth(pid) == born


def is_stopped(pid):
    return _status(pid)[:1] in ([b"T"], [b"Z"], [])


def descendants(root):
    """The parent of each, by Process."""
    children = {}
    for name in os.listdir("/proc"):
        if name.isdigit() and (fields := _status(name)):
            children.setdefault(int(fields[1]), []).append(Process(int(name), fields))
    found, queue = {}, [root]
    for parent in queue:
        for child in children.get(parent, ()):
            found[child] = parent
            queue.append(child)
    return found


def arguments(pid):
    return os.fsdecode(_read(pid, "cmdline")).split("\0")[:-1]


def paths_of(pid):
    """What its command line names, and its working directory."""
    with contextlib.suppress(*_GONE, PermissionError):
        return [*arguments(pid), os.readlink(f"/proc/{pid}/cwd")]
    return arguments(pid)


def send(pids, number):
    """Signals through a pidfd, which cannot come to mean another process after it was checked."""
    for process in map(_pinned, pids):
        try:
            descriptor = os.pidfd_open(process)
        except OSError:
            if is_alive(process):
                raise
            continue
        try:
            with contextlib.suppress(ProcessLookupError):
                if is_alive(process):
                    signal.pidfd_send_signal(descriptor, number)
        finally:
            os.close(descriptor)


def wait_until(holds, pids):
    for pid in pids:
        while not holds(pid):
            time.sleep(0.001)


def freeze(pids: list[int]) -> None:
    """Returns once they have stopped. SIGSTOP wakes one thread; the others run until it does."""
    for process in map(_pinned, pids):
        send([process], signal.SIGSTOP)
        with contextlib.suppress(*_GONE):
            threads = os.listdir(f"/proc/{process}/task")
            wait_until(lambda thread: _status(thread)[:1] not in ([b"R"], [b"S"]), threads)


def kill(pids):
    """Returns once none of them can run."""
    doomed = list(map(_pinned, pids))
    send(doomed, signal.SIGKILL)
    wait_until(lambda process: not is_alive(process), doomed)


def kill_descendants():
    while pids := descendants(os.getpid()):
        kill(pids)
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass


def cpu_seconds(pid):
    try:
        return time.clock_gettime((~pid << 3) | 2)  # as clock_getcpuclockid() makes it
    except OSError:
        return 0.0


def anonymous_bytes(pid):
    """Its own memory: not files that it has mapped."""
    fields = _read(pid, "statm").split()
    return (int(fields[1]) - int(fields[2])) * PAGE if fields else 0


def in_background(work, *args):
    """Forks a helper that ends with this process. Call it before any thread is started."""
    if pid := os.fork():
        return pid
    try:
        linux.signal_on_parents_death(signal.SIGKILL)
        work(*args)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(1)


def ram_blocks(pid):
    """A guest's RAM, as ranges of addresses. They are the mappings that a fork would not inherit."""
    mapping = r"^(\w+)-(\w+) rw.*\n(?:[A-Z].*\n)*?VmFlags:(.*)"
    mappings = re.findall(mapping, _read(pid, "smaps").decode(), re.MULTILINE)
    return [range(int(a, 16), int(b, 16)) for a, b, flags in mappings if "dc" in flags.split()]


def copy_ram(pid, block_size, file):
    """Copies QEMU's RAM blocks of that size."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory, open(file, "wb") as copy:
        for block in ram_blocks(pid):
            for at in block[::MIB] if len(block) == block_size else ():
                copy.write(os.pread(memory.fileno(), min(MIB, block.stop - at), at))


def read_ram(pid):
    """All memory of an emulated guest."""
    (block,) = ram_blocks(pid)
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), len(block), block.start)


def write_ram(pid, at, content):
    (block,) = ram_blocks(pid)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), content, block[at])

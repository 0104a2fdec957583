"""The system calls that Python 3.11 lacks, and a way to run the system's tools."""

import concurrent.futures
import contextlib
import ctypes
import os
import struct
import subprocess

from .errors import LabError

NEW_MOUNTS = 0x0002_0000
NEW_USERS = 0x1000_0000
NEW_PROCESS_IDS = 0x2000_0000
NEW_NETWORK = 0x4000_0000

_RECURSIVE_PRIVATE = 0x4000 | 0x4_0000
_DETACH = 2
_PARENT_DEATH_SIGNAL = 1
_CHILD_SUBREAPER = 36

_libc = ctypes.CDLL(None, use_errno=True)


def _call(name, *arguments):
    encoded = [os.fsencode(a) if isinstance(a, (str, os.PathLike)) else a for a in arguments]
    if getattr(_libc, name)(*encoded) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{name}{arguments}: {os.strerror(code)}")


def unshare(flags):
    """With NEW_USERS, the caller is root in the new namespace. It must have only one thread."""
    user, group = os.geteuid(), os.getegid()
    _call("unshare", flags)
    if flags & NEW_USERS:
        maps = {"setgroups": "deny", "uid_map": f"0 {user} 1", "gid_map": f"0 {group} 1"}
        for name, value in maps.items():
            with open(f"/proc/self/{name}", "w") as file:
                file.write(value)
    if flags & NEW_MOUNTS:
        mount("none", "/", None, flags=_RECURSIVE_PRIVATE)


def enter_network(descriptor):
    """Moves the calling thread alone."""
    _call("setns", descriptor, NEW_NETWORK)


def mount(source, target, kind, options=None, flags=0):
    _call("mount", source, target, kind, ctypes.c_ulong(flags), options)


def unmount(target):
    """Does nothing if nothing is mounted there."""
    _libc.umount2(os.fsencode(target), _DETACH)


def adopt_orphans():
    _call("prctl", _CHILD_SUBREAPER, 1, 0, 0, 0)


def signal_on_parents_death(number):
    _call("prctl", _PARENT_DEATH_SIGNAL, int(number), 0, 0, 0)


def tool(*command, script=None):
    """Runs a program to its end, in the calling thread's namespace, and returns its output."""
    command = [str(word) for word in command]
    try:
        done = subprocess.run(command, input=script or "", capture_output=True, text=True)
    except OSError as error:
        raise LabError(f"running {command[0]}: {error.strerror}; try `make build`") from None
    if done.returncode != 0:
        raise LabError(f"`{' '.join(command[:8])}` failed: {(done.stderr or done.stdout).strip()}")
    return done.stdout


def in_parallel(work, items, threads=None):
    """Like map(). Starts no further items once one has failed or the caller is interrupted."""
    pool = concurrent.futures.ThreadPoolExecutor(threads or min(16, 2 * cores()))
    try:
        return list(pool.map(work, items))
    finally:
        pool.shutdown(cancel_futures=True)


def cores():
    return len(os.sched_getaffinity(0))


@contextlib.contextmanager
def confined_to(some_cores):
    """Confines the calling thread for a while, and for good what it starts meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, some_cores or before)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def netlink_attribute(message, at, wanted):
    """The value of that attribute, among those that begin at that offset."""
    while True:
        length, kind = struct.unpack_from("HH", message, at)
        if kind & 0x3FFF == wanted:
            return message[at + 4 : at + length]
        at += max(4, (length + 3) & ~3)

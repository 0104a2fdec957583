"""What a machine can do with no migrator. Every figure is in bytes a second."""

import mmap
import multiprocessing
import os
import time

from . import isolation, linux
from .errors import LabError
from .units import MIB

CHUNK = 4 * MIB
_WRITERS = 8
_POPULATE_WRITE = 23  # for madvise


def rate(work, items):
    """Runs `work`, which returns a number of bytes, on each item in a process of its own."""
    total = multiprocessing.Value("q")

    def count(item):
        done = work(item)
        with total.get_lock():
            total.value += done

    workers = [multiprocessing.Process(target=count, args=(item,)) for item in items]
    begin = time.monotonic()
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        raise LabError(f"measuring a limit: {work.__name__} failed")
    return total.value / (time.monotonic() - begin)


def repeat(step, seconds, at_most=float("inf")):
    done, end = 0, time.monotonic() + seconds
    while time.monotonic() < end and done < at_most:
        done += step()
    return done


def disk(folder, size):
    """Direct writes to reserved space, as the vault's are, with one sync at the end."""

    def write(number):
        block = mmap.mmap(-1, CHUNK)
        block.write(os.urandom(CHUNK))
        file = os.open(folder / f"file-{number}", os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        os.posix_fallocate(file, 0, size // _WRITERS)
        done = repeat(lambda: os.write(file, block), 15, size // _WRITERS)
        os.fdatasync(file)
        return done

    return rate(write, range(_WRITERS))


def first_touch(folder, size):
    """On all cores, in a tmpfs like the one that holds the lab's guests."""
    share = size // linux.cores() // CHUNK * CHUNK

    def touch(number):
        file = os.open(folder / str(number), os.O_CREAT | os.O_RDWR)
        os.ftruncate(file, share)
        mmap.mmap(file, share).madvise(_POPULATE_WRITE)
        return share

    isolation.provide_memory(folder, may_mount=True)
    try:
        return rate(touch, range(linux.cores()))
    finally:
        linux.unmount(folder)

"""Hosts' disks: plain directories, or an ext4 file system each, which can lose power and fill up."""

import contextlib
import errno
import fcntl
import mmap
import os
import shutil
import struct
import threading
from pathlib import Path

from . import linux
from .units import GIB, PAGE

_LOOP_GET_FREE = 0x4C82
_LOOP_CONFIGURE = 0x4C0A
_LOOP_SET_STATUS = 0x4C04
_LOOP_GET_STATUS = 0x4C05
_LOOP_AUTOCLEAR_AND_DIRECT_IO = 4 | 16
_EXT4_SHUTDOWN = 0x8004587D  # XFS has the same call
_NO_LOG_FLUSH = 2

_FILE_SYSTEM = os.environ.get("GANGWAY_LAB_FILE_SYSTEM", "ext4")
_FORMAT, _MOUNT_OPTIONS = {
    "ext4": (
        f"mkfs.ext4 -q -b {PAGE} -m 0 -T largefile -J size=16 -O ^resize_inode"
        " -E lazy_itable_init=1,lazy_journal_init=1,nodiscard",
        "noinit_itable",
    ),
    "xfs": (f"mkfs.xfs -q -K -s size={PAGE}", "nouuid"),
}[_FILE_SYSTEM]


@contextlib.contextmanager
def _opened(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def empty(directory):
    for entry in os.scandir(directory):
        if entry.is_dir(follow_symlinks=False):
            shutil.rmtree(entry)
        else:
            os.unlink(entry)


class PlainDisk:
    """A directory on this machine's own disk. It keeps unsynced writes, and cannot be filled."""

    def __init__(self, files):
        self._files = files
        files.data_dir.mkdir(parents=True)

    def lose_power(self):
        """From now on nothing more reaches the disk."""

    def recover(self):
        """After lose_power(), once no process has a file open on it: it holds what was synced."""

    def take_snapshot(self):
        shutil.rmtree(self._files.snapshot, ignore_errors=True)
        linux.tool("cp", "-a", "--sparse=always", self._files.data_dir, self._files.snapshot)

    def wipe(self):
        empty(self._files.data_dir)
        self.sync()

    def go_back_to_snapshot(self):
        empty(self._files.data_dir)
        linux.tool("cp", "-aT", "--sparse=always", self._files.snapshot, self._files.data_dir)
        self.sync()

    def sync(self):
        pass

    def corrupt(self, places, random):
        """Flips one bit in each of that many written blocks of the vault. Returns how many."""
        blocks = []
        for log in sorted((self._files.data_dir / "vault").glob("*.log")):
            with contextlib.suppress(FileNotFoundError):
                blocks += [(log, offset) for offset in _allocated_blocks(log)]
        random.shuffle(blocks)
        flipped = 0
        for log, offset in blocks:
            with contextlib.suppress(FileNotFoundError):
                flipped += _flip_a_bit(log, offset, random)
            if flipped == places:
                break
        return flipped


def _allocated_blocks(file):
    with _opened(file, os.O_RDONLY) as descriptor:
        end = 0
        while True:
            try:
                start = os.lseek(descriptor, end, os.SEEK_DATA)
            except OSError:  # no data beyond
                return
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
            yield from range(start // PAGE * PAGE, end // PAGE * PAGE, PAGE)


def _flip_a_bit(file, offset, random):
    # Directly, as the vault writes, so that the damage is on the disk and in no cache.
    with _opened(file, os.O_RDWR | os.O_DIRECT) as descriptor, mmap.mmap(-1, PAGE) as block:
        os.preadv(descriptor, [block], offset)
        used = len(block[:].rstrip(b"\0"))  # the rest is padding, or not written yet
        if used:
            block[random.randrange(used)] ^= 1 << random.randrange(8)
            os.pwrite(descriptor, block, offset)
            os.fdatasync(descriptor)
        return bool(used)


class LoopDisk(PlainDisk):
    """ext4 on a sparse file. The loop device goes away by itself once it is unmounted."""

    _attaching = threading.Lock()

    def __init__(self, files, host_memory, more_bytes=0):
        super().__init__(files)
        with open(files.disk_image, "wb") as image:
            image.truncate(max(4 * GIB, 8 * host_memory) + more_bytes)
        linux.tool(*_FORMAT.split(), files.disk_image)
        self._mount()
        self.wipe()  # of lost+found

    @staticmethod
    def available():
        return os.access("/dev/loop-control", os.W_OK) and shutil.which("mkfs.ext4")

    def _mount(self):
        with _opened(self._files.disk_image, os.O_RDWR) as image:
            settings = bytearray(304)  # struct loop_config
            struct.pack_into("II", settings, 0, image, PAGE)
            struct.pack_into("I", settings, 60, _LOOP_AUTOCLEAR_AND_DIRECT_IO)
            while not self._try_a_loop_device(settings):
                pass

    def _try_a_loop_device(self, settings):
        with contextlib.ExitStack() as stack:
            with self._attaching, _opened("/dev/loop-control", os.O_RDWR) as control:
                device = f"/dev/loop{fcntl.ioctl(control, _LOOP_GET_FREE)}"
                try:
                    fcntl.ioctl(
                        stack.enter_context(_opened(device, os.O_RDWR)), _LOOP_CONFIGURE, settings
                    )
                except OSError as error:
                    if error.errno in (errno.EBUSY, errno.ENXIO):  # another lab was quicker
                        return False
                    raise
            linux.mount(device, self._files.data_dir, _FILE_SYSTEM, _MOUNT_OPTIONS)
            self._device = device
        return True

    def lose_power(self):
        with _opened(self._files.data_dir, os.O_RDONLY) as directory:
            fcntl.ioctl(directory, _EXT4_SHUTDOWN, struct.pack("I", _NO_LOG_FLUSH))

    def recover(self):
        with _opened(self._device, os.O_RDWR) as device:
            linux.unmount(self._files.data_dir)
            self._unplug(device)
        self._mount()

    def _unplug(self, device):
        """The old mount lives on in any mount namespace that was made meanwhile, and would write
        stale metadata over the new one's. So its device is moved to beyond the end of the file."""
        status = bytearray(232)  # struct loop_info64
        fcntl.ioctl(device, _LOOP_GET_STATUS, status)
        struct.pack_into("Q", status, 24, self._files.disk_image.stat().st_size)
        fcntl.ioctl(device, _LOOP_SET_STATUS, status)

    def sync(self):
        linux.tool("sync", "--file-system", self._files.data_dir)

    def fill(self):
        """Takes all free space, which costs the real disk nothing. Safe to repeat."""
        with contextlib.suppress(OSError), open(self._filler(), "ab") as filler:  # it may be off
            step = 1 << 40
            while step >= PAGE:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    step //= 16

    def unfill(self):
        with contextlib.suppress(OSError):
            self._filler().unlink()
            self.sync()

    def _filler(self):
        return Path(self._files.data_dir, "filler")

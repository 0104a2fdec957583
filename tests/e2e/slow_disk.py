"""A read-only disk on which a test can hold a read in flight: one file, served through FUSE.

As with a real disk, the kernel pins the pages of a direct read when the read begins, and fills them
when it ends, behind the back of the reader's page tables.
"""

import ctypes
import errno
import os
import stat
import struct
import threading

_GETATTR, _OPEN, _READ, _INIT = 3, 14, 15, 26
_UNANSWERED = (2, 36, 42)  # FORGET, INTERRUPT, BATCH_FORGET
_DIRECT_IO = 1
_LARGE = 64 << 10  # more than QEMU reads when it opens a disk
_libc = ctypes.CDLL(None, use_errno=True)


def available():
    return os.geteuid() == 0 and os.access("/dev/fuse", os.R_OK | os.W_OK)


class SlowDisk:
    MOUNT_FLAGS = os.ST_RDONLY

    def __init__(self, path, content):
        self._path, self._content = bytes(path), content
        self._catching = threading.Event()
        self.held = None  # the reply that is being kept back
        self._device = os.open("/dev/fuse", os.O_RDWR)
        path.touch()
        options = f"fd={self._device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0"
        if _libc.mount(b"slow-disk", self._path, b"fuse", self.MOUNT_FLAGS, options.encode()) != 0:
            raise OSError(ctypes.get_errno(), f"mounting {path}")
        threading.Thread(target=self._serve, daemon=True).start()

    def hold_a_read(self):
        self._catching.set()

    def release(self):
        if self.held:
            os.write(self._device, self.held)
        self.held = None

    def remove(self):
        self.release()
        _libc.umount2(self._path, 2)  # MNT_DETACH

    def _serve(self):
        while True:
            try:
                self._answer(os.read(self._device, 1 << 20))
            except OSError as error:
                if error.errno != errno.ENOENT:  # which only says that the reader has gone
                    return os.close(self._device)

    def _answer(self, request):
        _, operation, unique = struct.unpack_from("<IIQ", request)
        if operation in _UNANSWERED:
            return
        body = self._body(operation, request[40:])
        status = -errno.ENOSYS if body is None else 0
        reply = struct.pack("<IiQ", 16 + len(body or b""), status, unique) + (body or b"")
        if self._catching.is_set() and len(reply) >= _LARGE:
            self._catching.clear()
            self.held = reply
        else:
            os.write(self._device, reply)

    def _body(self, operation, arguments):
        if operation == _INIT:
            return struct.pack("<II16x", 7, 22)
        if operation == _GETATTR:
            size, mode = len(self._content), stat.S_IFREG | 0o444
            return struct.pack("<Q8xQQ44xII20x", 3600, 1, size, mode, 1)
        if operation == _OPEN:
            return struct.pack("<QI4x", 0, _DIRECT_IO)
        if operation == _READ:
            _, offset, size = struct.unpack_from("<QQI", arguments)
            return self._content[offset : offset + size]
        return None

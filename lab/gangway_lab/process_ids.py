"""Gives labs enough process ids that none is used twice while they run.

libvirt signals a QEMU by its id even after it has ended. Many hosts that share a machine's 32,768
ids use them all in seconds, and libvirt then ends other hosts' daemons and domains. From Linux 6.14
a PID namespace has 4 million ids, as a machine with systemd has. See journal/chance-failures.md.
"""

import os
import signal
import sys
from typing import NoReturn

from . import errors, linux


def enter_own() -> None:
    """Returns in a descendant, in a new PID namespace. The calling process exits as that one does.

    The caller must have only one thread. Without the right to make a namespace, it raises
    PermissionError and changes nothing.
    """
    linux.unshare(linux.NEW_PROCESS_IDS | linux.NEW_MOUNTS)
    sys.stdout.flush()
    if init := os.fork():
        _exit_as(init)
    linux.signal_on_parents_death(signal.SIGKILL)
    linux.mount("proc", "/proc", "proc")
    if worker := os.fork():
        _exit_as(worker)


def _exit_as(child: int) -> NoReturn:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the child too, which cleans up
    while (ended := os.wait())[0] != child:
        pass
    status = os.waitstatus_to_exitcode(ended[1])
    os._exit(status if status >= 0 else errors.ERROR)

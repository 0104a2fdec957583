"""gangwayd kills a libvirtd that is starting, as after an update. No move is under way.

Every 5 s, and before each move, it sends SIGHUP to a libvirtd that has left no receipt of the hook.
A new libvirtd locks its pid file, loads its drivers, and only then catches that signal and runs the
hook. The script draws that moment out. In the control gangwayd is stopped for as long.
"""


import contextlib
import os
import re
import signal
import threading
import time
from pathlib import Path

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, run, within
from domains import Fleet
from gangway_lab import processes
from virt import libvirtd_of


def has_hangup(pid, field):
    mask = re.search(rf"{field}:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1]
    return int(mask, 16) & 1


def case(lab):
    fleet = Fleet(lab)
    old = new = libvirtd_of(lab, SOURCE)
    lab.command("strike", "kill-libvirtd", SOURCE)
    if CONTROL:
        processes.freeze([daemon := lab.hosts()[SOURCE]["pid"]])
    threading.Thread(target=lab.command, args=("undo", "kill-libvirtd")).start()
    deadline = time.monotonic() + 30
    while new == old:
        assert time.monotonic() < deadline
        with contextlib.suppress(ValueError, FileNotFoundError):
            new = libvirtd_of(lab, SOURCE)
    os.kill(new, signal.SIGSTOP)
    assert not has_hangup(new, "SigCgt"), "the moment was missed"
    was_sent = within(12, lambda: has_hangup(new, "ShdPnd"))
    os.kill(new, signal.SIGCONT)

    def answers():
        with contextlib.suppress(libvirt.libvirtError):
            return libvirt.open(fleet.uris[SOURCE])

    is_up = within(10, answers)
    if CONTROL:
        os.kill(daemon, signal.SIGCONT)
    if not is_up:
        assert was_sent and not processes.arguments(new)
        raise Bug("libvirtd got SIGHUP before it could catch that, and has died")
    return "libvirtd has started"


run(case)

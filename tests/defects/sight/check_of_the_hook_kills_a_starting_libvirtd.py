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
from pathlib import Path

import libvirt

from faults_lab import Bug, CONTROL, SOURCE, run, within
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from virt import libvirtd_of

HOLD = "strace -Dqq -o /dev/null -P /run/libvirtd.pid --trace=write --inject=write:delay_exit=600s"


def status_of(pid, field):
    return re.search(rf"{field}:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1]


def has_hangup(pid, field):
    return int(status_of(pid, field), 16) & 1


def start_held(lab, old):
    """Returns the new libvirtd. It stands in the write of its pid file until its tracer ends."""
    enter = lab.layout.host(SOURCE).enter
    usual = enter.read_text()
    enter.write_text(usual.replace('exec "$@"', f'exec {HOLD} "$@"'))
    threading.Thread(target=lab.command, args=("undo", "kill-libvirtd")).start()

    def has_written():
        with contextlib.suppress(ValueError, FileNotFoundError):
            return libvirtd_of(lab, SOURCE) != old

    wait_for(has_written)
    enter.write_text(usual)
    return libvirtd_of(lab, SOURCE)


def case(lab):
    fleet = Fleet(lab)
    old = libvirtd_of(lab, SOURCE)
    lab.command("strike", "kill-libvirtd", SOURCE)
    if CONTROL:
        processes.freeze([daemon := lab.hosts()[SOURCE]["pid"]])
    new = start_held(lab, old)
    was_sent = within(12, lambda: has_hangup(new, "ShdPnd"))
    tracer = int(status_of(new, "TracerPid"))
    assert tracer and not has_hangup(new, "SigCgt"), "libvirtd was not held"
    os.kill(tracer, signal.SIGKILL)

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

"""The reaper: the process that outlives all else in a lab, and then removes what the lab made.

    gangway-lab --> reaper --> worker --> daemons --> guests (which the reaper adopts)

The worker never cleans up. However it ends, and whenever the reaper is told to stop or loses the
command that started it, the reaper ends all its descendants and removes their mounts and disks.
"""

import contextlib
import os
import re
import shutil
import signal
import sys
import traceback
from pathlib import Path

from . import cgroups, errors, linux, network, process_ids, processes

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_MANY_DOMAINS = 100


def start(layout, work, *, outlive, keep_logs):
    """Runs work() in a worker, and returns the reaper's pid. Its exit status is work()'s result.

    The record stays in the lab's directory only if keep_logs(status).
    """
    return _fork(lambda: _keep(layout, work, outlive, keep_logs))


def wait(reaper):
    """Passes stop signals on to the reaper, and returns its exit status."""
    for number in STOP_SIGNALS:
        signal.signal(number, lambda number, _: processes.send([reaper], number))
    status = os.waitstatus_to_exitcode(os.waitpid(reaper, 0)[1])
    return status if status >= 0 else 128 - status


def with_enough_ids(scenario, work):
    """Makes work() run with process ids of its own if it has many domains."""
    if len(scenario.domains()) < _MANY_DOMAINS or os.geteuid() != 0:
        return work

    def enter():
        process_ids.enter_own()
        return work()

    return enter


def _status_of(wait_status):
    status = os.waitstatus_to_exitcode(wait_status)
    return status if status >= 0 else errors.ERROR


def _fork(main):
    sys.stdout.flush()
    if child := os.fork():
        return child
    status = errors.ERROR
    try:
        status = main()
    except errors.LabError as error:
        print(f"gangway-lab: {error}", file=sys.stderr)
        status = error.status
    except Exception:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        os._exit(status)


def _keep(layout, work, outlive, keep_logs):
    awaited = {*STOP_SIGNALS, signal.SIGCHLD}
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    os.setsid()
    linux.adopt_orphans()
    if outlive:
        _let_go_of_streams(layout.reaper_log)
    else:
        linux.signal_on_parents_death(signal.SIGTERM)
    layout.reaper_pid.write_text(f"{os.getpid()}\n")

    def worker_main():
        linux.signal_on_parents_death(signal.SIGKILL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, awaited)
        return work()

    worker, status = _fork(worker_main), None
    while status is None:
        number = signal.sigwait(awaited)
        status = _reap(worker) if number == signal.SIGCHLD else 128 + number
    processes.kill_descendants()
    remove_all_but_logs(layout)
    if not keep_logs(status):
        shutil.rmtree(layout.root, ignore_errors=True)
    return status


def _let_go_of_streams(log):
    """Or whoever reads the command's output would wait for the lab to go down."""
    with open(os.devnull) as nothing, open(log, "a") as output:
        for number, stream in enumerate((nothing, output, output)):
            os.dup2(stream.fileno(), number)
    os.closerange(3, 1 << 20)


def _reap(worker):
    """The worker's exit status, if it is among the children that have ended."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == worker:
                return _status_of(ended[1])
    return None


def remove_all_but_logs(layout):
    """Once the lab's processes have ended. Safe to repeat."""
    mounted = [
        Path(re.sub(r"\\(\d{3})", lambda escape: chr(int(escape[1], 8)), line.split()[4]))
        for line in Path("/proc/self/mountinfo").read_text().splitlines()
    ]
    ours = [path for path in mounted if path == layout.memory or path.parent == layout.disks]
    names = list(network.NAMES.glob(f"{layout.network_names()}-*"))
    linux.in_parallel(linux.unmount, ours + names)
    cgroups.remove_all(layout.network_names())
    for folder in (layout.memory.resolve(), layout.disks):
        shutil.rmtree(folder, ignore_errors=True)
    for file in (*names, layout.memory, layout.reaper_socket, layout.reaper_pid):
        file.unlink(missing_ok=True)
    if layout.shortcut().is_symlink():
        layout.shortcut().unlink()

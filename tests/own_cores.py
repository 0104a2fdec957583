#!/usr/bin/python3
"""Gives a test cores that no other test has, so that all of CI's stages can run at once.

Each core is a file lock in one folder, which all stages of a build share. The kernel frees the locks
of a process that dies. The folder's `log` says which cores each test had, and for how long.

    tests/own_cores.py run FOLDER COUNT STAGE COMMAND...   runs the command on that many cores
    tests/own_cores.py summary FOLDER                      adds up the log
"""

import contextlib
import fcntl
import json
import os
import subprocess
import sys
import time
from pathlib import Path


def _lock(files, count):
    """Returns once it has locked that many of the cores' files."""
    taken = set()
    while True:
        for core in sorted(files.keys() - taken):
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(files[core], fcntl.LOCK_EX | fcntl.LOCK_NB)
                taken.add(core)
            if len(taken) == count:
                return taken
        time.sleep(0.02)


def _busy_seconds(cores):
    """Leaves out user time at a lowered priority, which is mostly clang-tidy's."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, system, soft_interrupts = 1, 3, 7
    ticks = [rows[f"cpu{core}"][at] for core in cores for at in (user, system, soft_interrupts)]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def own_cores(folder, count, stage, name):
    """Confines the calling thread, and what it starts, to `count` cores, or all if it has fewer."""
    folder.mkdir(parents=True, exist_ok=True)
    allowed = os.sched_getaffinity(0)
    with contextlib.ExitStack() as stack:
        files = {core: stack.enter_context(open(folder / f"core-{core}", "w")) for core in allowed}
        # One caller gathers at a time. So no two deadlock, and one that needs many is not starved.
        with open(folder / "queue", "w") as queue:
            fcntl.flock(queue, fcntl.LOCK_EX)
            cores = _lock(files, min(count, len(allowed)))
        for core in cores:  # closing would not free a lock that a forked child has inherited
            stack.callback(fcntl.flock, files[core], fcntl.LOCK_UN)
        os.sched_setaffinity(0, cores)
        stack.callback(os.sched_setaffinity, 0, allowed)
        began, busy = time.time(), _busy_seconds(cores)
        yield
        entry = {"stage": stage, "name": name, "cores": sorted(cores), "began": round(began, 1)}
        entry["seconds"] = round(time.time() - began, 1)
        entry["busy_seconds"] = round(_busy_seconds(cores) - busy, 1)
        with open(folder / "log", "a") as log:
            log.write(json.dumps(entry) + "\n")


def summarize(folder):
    entries = [json.loads(line) for line in (folder / "log").read_text().splitlines()]
    start = min(entry["began"] for entry in entries)

    def held(entry):
        return entry["seconds"] * len(entry["cores"])

    def show(name, some):
        began = min(entry["began"] for entry in some) - start
        ended = max(entry["began"] + entry["seconds"] for entry in some) - start
        busy = sum(entry["busy_seconds"] for entry in some)
        print(f"{began:7.0f} {ended:7.0f} {sum(map(held, some)):11.0f} {busy:11.0f}  {name}")

    print("began s ended s held core-s busy core-s")
    for stage in sorted({entry["stage"] for entry in entries}):
        show(stage, [entry for entry in entries if entry["stage"] == stage])
    tests = [entry for entry in entries if entry["name"] != entry["stage"]]
    for entry in sorted(tests, key=held, reverse=True)[:20]:
        show(entry["name"], [entry])


def main():
    match sys.argv[1:]:
        case ["run", folder, count, stage, *command] if command and int(count) > 0:
            with own_cores(Path(folder), int(count), stage, stage):
                return subprocess.call(command)
        case ["summary", folder]:
            return summarize(Path(folder))
    return __doc__


if __name__ == "__main__":
    sys.exit(main())

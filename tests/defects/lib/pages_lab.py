"""What several scripts share. Run them from the root of a built checkout, as root."""

import collections
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy

os.environ.setdefault("GANGWAY_BIN", str(Path.cwd() / "build/bin"))
sys.path[1:1] = [str(Path.cwd() / "lab"), str(Path.cwd() / "tests/e2e")]

from gangway_lab import arrivals  # noqa: E402
from harness import BIN, Lab, execute, wait_for  # noqa: E402
from virt import linux, qemu_processes

CONTROL = sys.argv[1:] == ["control"]
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f} s ", *words, flush=True)


def scripted(name, count, uses="32MiB", **keys):
    """Linux domains that fill `uses`, and by default never write to it again."""
    return linux("scripted", name, "192MiB", uses=uses) | {"count": count} | keys


@contextlib.contextmanager
def lab_up(document, *options):
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-pages-", dir=scratch)))
    lab.folder.chmod(0o711)
    try:
        execute("gangway-lab", "up", lab.write(document), "--dir", lab.layout.root, *options)
        count = sum(family["count"] for family in document.get("vms", []))
        wait_for(lambda: [vm["state"] for vm in lab.vms().values()] == ["running"] * count)
        yield lab
    finally:
        lab.down()
        if os.environ.get("KEEP"):
            print(f"the logs are in {lab.folder}")
        else:
            shutil.rmtree(lab.folder, ignore_errors=True)


def attempt(lab, *arguments, timeout=170):
    """The exit status, or None after the timeout; the output; and the errors."""
    command = [BIN / "gangway", "--config", lab.layout.client_config, *map(str, arguments)]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
    return done.returncode, done.stdout, done.stderr


def ask(lab, *arguments, statuses=(0, 3)):
    status, out, errors = attempt(lab, *arguments, "--json")
    assert status in statuses, f"{arguments}: status {status}: {out[-500:]} {errors[-1000:]}"
    return json.loads(out)


def drain_of(lab, id):
    return next(each for each in ask(lab, "drains", "list") if each["id"] == id)


def live_hosts(lab):
    return {host["name"] for host in ask(lab, "host", "list") if host["live"]}


def crossings(lab):
    """By gang, from the hosts' logs of arrivals: pages that entered a rack, and those of them that
    had entered it before, for the same isolated tenant or for none."""
    names = collections.defaultdict(list)
    for host, facts in lab.hosts().items():
        for batch in arrivals.read(lab.layout.host(host).arrivals, host):
            names[batch.gang, facts["rack"], batch.tenant].append(batch.names)
    found = collections.defaultdict(lambda: [0, 0])
    for (gang, _, _), parts in names.items():
        pages = memoryview(b"".join(parts)).cast("Q")
        found[gang][0] += len(pages)
        found[gang][1] += len(pages) - len(set(pages))
    return dict(found)


def write_memory(lab, name, size, chunk_for):
    """Stands in for the guest of a domain that has no operating system. It writes 2 MiB at a time."""
    (qemu,) = qemu_processes(lab, name)
    lines = Path(f"/proc/{qemu}/maps").read_text().splitlines()
    ranges = ([int(each, 16) for each in line.split()[0].split("-")] for line in lines)
    begin, end = next(each for each in ranges if each[1] - each[0] == size)
    with open(f"/proc/{qemu}/mem", "r+b", buffering=0) as memory:
        for at in range(begin + (2 << 20), end - (2 << 20), 2 << 20):
            os.pwrite(memory.fileno(), chunk_for(), at)


def new_pages():
    """Each is unique, and compresses to almost nothing."""
    pages = numpy.zeros((512, 512), dtype=numpy.uint64)
    pages[:, 0] = numpy.frombuffer(os.urandom(8 * len(pages)), dtype=numpy.uint64)
    return pages


def run(case):
    """`case` returns whether the system behaved rightly, and the reason."""
    try:
        is_right, reason = case()
    except BaseException:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("right: " if is_right else "BUG: ") + reason)
    sys.exit(0 if is_right else 1)

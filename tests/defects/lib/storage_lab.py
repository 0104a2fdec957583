"""Shared by the scripts."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

from common import PAGE, ask, attempt
from gangway_lab import processes
from harness import BIN, wait_for
from peer import message_types

CONTROL = ["control-1", "control-2", "control-3"]


def main(case):
    """`case` returns (whether the defect showed, the verdict)."""
    try:
        shown, verdict = case()
    except Exception:
        traceback.print_exc()
        print("COULD NOT SET THE CASE UP")
        sys.exit(2)
    print(("DEFECT: " if shown else "OK: ") + verdict)
    sys.exit(1 if shown else 0)


def within(seconds, condition):
    """The first true value, or None when the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.2)
    return None


def start_drain(lab, *arguments):
    """Without its progress lines."""
    command = [
        BIN / "gangway",
        "--config",
        lab.layout.client_config,
        "drain",
        *arguments,
        "--max-pause",
        "60s",
    ]
    lab._drains.append(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    return lab._drains[-1]


def drain(lab, *arguments):
    assert start_drain(lab, *arguments).wait(120) == 0


def black_out_the_store(lab):
    """The followers lose power a moment before the leader, whose log is so the longest. Returns it."""
    leader = wait_for(lambda: store_leader(lab))
    followers = [name for name in CONTROL if name != leader]
    processes.send([etcd_pid(lab, name) for name in followers], signal.SIGSTOP)
    etcdctl(
        lab, leader, "del", "/nothing", timeout=10
    )  # as any heartbeat does; it gets no majority
    for name in [*followers, leader]:
        lab.command("strike", "power-loss", name)
    return leader


def copy_store(lab, source, target):
    """The control hosts lose power meanwhile."""
    for name in CONTROL:
        lab.command("strike", "power-loss", name)
    for name in CONTROL:
        places = {"live": Path(lab.hosts()[name]["data_dir"], "store"), "backup": lab.folder / name}
        shutil.rmtree(places[target], ignore_errors=True)
        shutil.copytree(places[source], places[target])
    for name in CONTROL:
        lab.command("undo", "power-loss", name)


def children(pid):
    return list(processes.descendants(pid))


def pid_with(lab, *words):
    """The process of this lab whose command line has all these words."""
    reaper = int(lab.layout.reaper_pid.read_text())
    for pid in children(reaper):
        line = processes.arguments(pid)
        if line and Path(line[0]).name == words[0] and all(w in line for w in words[1:]):
            return pid
    return None


def etcd_pid(lab, name):
    return pid_with(lab, "etcd", f"--name={name}")


def etcdctl(lab, name, *arguments, timeout=20):
    """Asks that control host's member, with that host's certificate."""
    host, certs = lab.hosts()[name], lab.layout.certificates
    port = json.loads(lab.layout.description.read_text())["ports"]["store"]
    command = ["ip", "netns", "exec", host["netns"], "etcdctl", "--command-timeout=2s"]
    command += [f"--endpoints=https://{host['address']}:{port}", f"--cacert={certs}/ca.pem"]
    command += [f"--cert={certs}/{name}.pem", f"--key={certs}/{name}.key", *map(str, arguments)]
    return subprocess.run(
        command, capture_output=True, timeout=timeout, env=os.environ | {"ETCDCTL_API": "3"}
    )


def await_marks(lab, *hosts):
    """Until each of those hosts has a mark on its disk that is later than this call. So it disputes a
    backup from before, even after a loss of power, and knows which hosts the store has now."""

    def revision_at(member):
        done = etcdctl(lab, member, "get", "/nothing", "--write-out=json")
        return done.returncode == 0 and json.loads(done.stdout)["header"]["revision"]

    def saved_revision(file):
        both = file.read_bytes() if file.exists() else b""
        return message_types()["StoreMark"].FromString(both[: len(both) // 2]).revision

    revision = wait_for(lambda: next(filter(None, map(revision_at, CONTROL)), None))
    for host in hosts:
        folder = Path(lab.hosts()[host]["data_dir"])
        wait_for(lambda: saved_revision(folder / "store-mark") > revision)
        os.fsync(descriptor := os.open(folder, os.O_RDONLY))
        os.close(descriptor)


def store_leader(lab):
    members = ask(lab, "status")["store"]
    return next((m["name"] for m in members if m.get("leader")), None)


def store_answers(lab):
    return attempt(lab, "vm", "list", timeout=5)[0] == 0


@contextlib.contextmanager
def held_as_a_learner(lab, name):
    """Reboots a control host, and makes the moment before its member's promotion last.

    For that its supervisor is kept from asking its own member whether it has caught up."""
    host, port = lab.hosts()[name], json.loads(lab.layout.description.read_text())["ports"]["store"]
    nft = lambda rules: subprocess.run(
        ["ip", "netns", "exec", host["netns"], "nft", "-f", "-"], input=rules, text=True, check=True
    )
    own = f"ip saddr {host['address']} ip daddr {host['address']} tcp dport {port}"
    nft(f"table ip hold {{ chain c {{ type filter hook input priority 0; {own} drop; }}; }}")
    lab.command("strike", "power-loss", name)
    lab.command("undo")
    other = next(each for each in CONTROL if each != name)
    is_learner = lambda line: f"started, {name}," in line and line.endswith("true")
    members = lambda: etcdctl(lab, other, "member", "list").stdout.decode().splitlines()
    assert within(120, lambda: any(map(is_learner, members()))), members()
    time.sleep(1)
    yield
    nft("delete table ip hold")


def fail_disk(data_dir):
    """From now on that ext4 answers every read and write with EIO, as after a disk's death."""
    folder = os.open(data_dir, os.O_RDONLY)
    try:
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN
    finally:
        os.close(folder)


def tail(path, count=3, having=""):
    lines = [line for line in Path(path).read_text(errors="replace").splitlines() if having in line]
    for line in lines[-count:]:
        print("   ", line[:260])


def meta_pages(db):
    """The offsets of the two meta pages of a bbolt file, the newer first."""
    return sorted((0, PAGE), key=lambda at: -struct.unpack_from("<Q", db, at + 64)[0])


def leaves(db, page):
    """(key, offset of the value, its size) of all that lies below a page of a bbolt file."""
    at = page * PAGE
    flags, count = struct.unpack_from("<HH", db, at + 8)
    for element in range(at + 16, at + 16 + 16 * count, 16):
        if flags & 1:
            yield from leaves(db, struct.unpack_from("<Q", db, element + 8)[0])
        else:
            _, position, key_size, size = struct.unpack_from("<IIII", db, element)
            key = element + position
            yield db[key : key + key_size], key + key_size, size


def root_of_records(db):
    """The page at which etcd's tree of records begins."""
    root = struct.unpack_from("<Q", db, meta_pages(db)[0] + 32)[0]
    return next(
        struct.unpack_from("<Q", db, at)[0] for key, at, _ in leaves(db, root) if key == b"key"
    )


def flip(path, offset, mask):
    with open(path, "r+b", buffering=0) as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)
        os.fsync(file.fileno())

"""What several scripts share. Run them from the root of a built checkout."""

import contextlib
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TREE = Path.cwd()
os.environ.setdefault("GANGWAY_BIN", str(TREE / "build/bin"))
sys.path[1:1] = [str(TREE / "lab"), str(TREE / "tests/e2e")]

import libvirt
from gangway_lab import process_ids
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, Lab, wait_for
from virt import qemu_processes

SOURCE = "r01-h01"
CONTROL = "control" in sys.argv[1:]
LIVE = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED


class Bug(Exception):
    """The system has broken its promise."""


def use_libvirt_11():
    os.environ["GANGWAY_LAB_OVERLAY"] = str((TREE / "build/backports/usr").resolve())


def run(case):
    """Calls case(lab), which returns what it saw, or raises Bug."""
    process_ids.enter_own()
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gangway-", dir=scratch)))
    lab.folder.chmod(0o711)
    try:
        status, reason = 0, f"OK: {case(lab)}"
    except Bug as bug:
        status, reason = 1, f"BUG: {bug}"
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"COULD NOT SET UP: {error!r:.300}"
    with contextlib.suppress(Exception):
        lab.down()
    if os.environ.get("KEEP"):
        print(f"the logs are in {lab.folder}")
    else:
        shutil.rmtree(lab.folder, ignore_errors=True)
    print(reason, flush=True)
    os._exit(status)


def say(*words):
    print(*words, flush=True)


def attempt(lab, *arguments, timeout=170):
    """The exit status of a `gangway` command, and all that it printed."""
    command = [BIN / "gangway", "--config", lab.layout.client_config, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    said = (done.stdout + done.stderr).strip()
    say(f"$ gangway {' '.join(map(str, arguments))}\n{said[-1500:]}\n[exit {done.returncode}]")
    return done.returncode, said


def within(seconds, condition):
    """The first true value, or None."""
    with contextlib.suppress(AssertionError):
        return wait_for(condition, seconds)


def watch(lab, name):
    """Lets the lab's probe in QEMU log that domain's runs, and heed breakpoints."""
    lab.layout.guests.mkdir(exist_ok=True)
    vms, log = {"name": name, "memory": 32 << 20}, str(lab.layout.guest_log(name))
    spec = {"seed": 1, "name": name, "number": 1, "vms": vms, "log": log}
    lab.layout.guest_spec(name).write_text(json.dumps(spec))


@contextlib.contextmanager
def drain_held(lab, name, moment, *options):
    """Drains r01, and holds the guest at that moment. Yields the drain and the destination."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, moment, None)
    try:
        drain = lab.start_drain("r01", *options)
        wait_for(lambda: breakpoints.caught_on(name, moment))
        yield drain, next(host for host in qemu_processes(lab, name).values() if host != SOURCE)
    finally:
        breakpoints.release(name, moment, None)


def variables_file(lab, host, name):
    return lab.layout.host(host).libvirt / f"lib/libvirt/qemu/nvram/{name}_VARS.fd"


def add_variable(file, name):
    """Appends one valid UEFI variable to OVMF's store, as a guest's installer would."""
    store, at = bytearray(file.read_bytes()), 0x64
    while store[at : at + 2] == b"\xaa\x55":
        at = (at + 60 + sum(struct.unpack_from("<II", store, at + 36)) + 3) & ~3
    label, data = (name + "\0").encode("utf-16-le"), b"the guest's own"
    entry = struct.pack("<HBBI28xII16s", 0x55AA, 0x3F, 0, 7, len(label), len(data), b"g" * 16)
    store[at : at + len(entry + label + data)] = entry + label + data
    file.write_bytes(store)
    subprocess.run(["sync", "--file-system", file], check=True)


def has_variable(file, name):
    return file.exists() and name.encode("utf-16-le") in file.read_bytes()


def start_when_settled(domain, seconds=30):
    def has_started():
        with contextlib.suppress(libvirt.libvirtError):
            return domain.isActive() or domain.create() == 0

    return within(seconds, has_started)


def last_error(lab, uuid):
    """What `vm list` says of that domain, or None if it does not list it."""
    listed = json.loads(lab.gangway("vm", "list", "--json").stdout)
    return next((vm["last_error"] for vm in listed if vm["uuid"] == uuid), None)

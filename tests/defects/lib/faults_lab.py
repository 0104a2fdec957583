"""What several scripts share. Run them as root, from the root of a built checkout."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

TREE = Path.cwd()
os.environ.setdefault("GANGWAY_BIN", str(TREE / "build/bin"))
sys.path[1:1] = [str(TREE / "lab"), str(TREE / "tests/e2e")]

try:
    import libvirt
    from gangway_lab import process_ids, tables
    from gangway_lab.breakpoints import Breakpoints
    from harness import BIN, Lab, wait_for
    from virt import libvirtd_of, qemu_processes
except Exception:
    traceback.print_exc()
    print("COULD NOT SET UP: run this from the root of a built checkout")
    sys.exit(2)

SOURCE, THIRD = "r01-h01", "r03-h01"
CONTROL = "control" in sys.argv[1:]
PAUSE = ["--max-pause", "60s"]  # so that a busy machine refuses no guest
# A boot sector that heeds ACPI's power button, from tests/e2e/test_shutdowns.py.
OBEDIENT = bytes.fromhex(
    "ba0206 b80001 ef ba0006 fb f4 fa ed f6c401 74f7 ba0406 b80020 ef ebfe"
).ljust(510, b"\0") + bytes.fromhex("55aa")
_clients = []


class Bug(Exception):
    """The system has broken its promise."""


def use_libvirt_11():
    os.environ["GANGWAY_LAB_OVERLAY"] = str((TREE / "build/backports/usr").resolve())


def run(case):
    """Calls case(lab), which returns what it saw, or raises Bug."""
    process_ids.enter_own()
    signal.signal(
        signal.SIGINT, signal.default_int_handler
    )  # or a background job's clients ignore it
    scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
    lab = Lab(Path(tempfile.mkdtemp(prefix="gw-", dir=scratch)))
    lab.folder.chmod(0o711)
    try:
        status, reason = 0, f"OK: {case(lab)}"
    except Bug as bug:
        status, reason = 1, f"BUG: {bug}"
    except BaseException as error:
        traceback.print_exc()
        status, reason = 2, f"COULD NOT SET UP: {error!r:.300}"
    for client in _clients:
        if client.poll() is None:
            os.killpg(client.pid, signal.SIGKILL)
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


def _line(lab, words):
    return [str(each) for each in (BIN / "gangway", "--config", lab.layout.client_config, *words)]


def attempt(lab, *words):
    """The exit status of a `gangway` command, and all that it printed."""
    done = subprocess.run(_line(lab, words), capture_output=True, text=True, timeout=170)
    said = (done.stdout + done.stderr).strip()
    say("$ gangway", *words, f"\n{said[-1800:]}\n[exit {done.returncode}]")
    return done.returncode, said


def ask(lab, *words):
    line = _line(lab, [*words, "--json"])
    return json.loads(subprocess.run(line, capture_output=True, text=True, timeout=170).stdout)


def spawn(lab, *words):
    """A client in the background. Its said() gives what it has printed."""
    file = lab.folder / f"client-{len(_clients)}.txt"
    client = subprocess.Popen(
        _line(lab, words), stdout=open(file, "w"), stderr=subprocess.STDOUT, start_new_session=True
    )
    client.said = file.read_text
    _clients.append(client)
    return client


def within(seconds, condition):
    """The first true value, or None when the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(0.1)


def watch(lab, name):
    """Lets the lab's probe in QEMU log that domain's runs, and heed breakpoints."""
    lab.layout.guests.mkdir(exist_ok=True)
    vms, log = {"name": name, "memory": 32 << 20}, str(lab.layout.guest_log(name))
    spec = {"seed": 1, "name": name, "number": 1, "vms": vms, "log": log}
    lab.layout.guest_spec(name).write_text(json.dumps(spec))


@contextlib.contextmanager
def held(lab, name, moment):
    """Holds the guest at that moment of a move. Yields a function that waits for it."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, moment, None)
    try:
        yield lambda: wait_for(lambda: breakpoints.caught_on(name, moment), 60)
    finally:
        breakpoints.release(name, moment, None)


@contextlib.contextmanager
def drain_held(lab, name, moment, *options):
    """Drains r01, and holds the guest at that moment. Yields the drain and the destination."""
    with held(lab, name, moment) as reached:
        drain = spawn(lab, "drain", "r01", *PAUSE, *options)
        reached()
        yield drain, next(h for h in qemu_processes(lab, name).values() if not h.startswith("r01"))


def virsh_migrate(fleet, domain, to, undefine=True):
    flags = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED
    flags |= libvirt.VIR_MIGRATE_PERSIST_DEST | libvirt.VIR_MIGRATE_UNSAFE
    domain.migrateToURI3(fleet.uris[to], {}, flags | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE * undefine)
    return fleet.domain(to, domain.name())


def starts(domain, seconds=15):
    def has_started():
        with contextlib.suppress(libvirt.libvirtError):
            return domain.isActive() or domain.create() == 0

    return within(seconds, has_started)


def runs_on(fleet, name):
    return [host for host, copy in fleet.copies(name).items() if copy.state == "running"]


def is_live(lab, host):
    status = ask(lab, "status")
    led = {rack["name"] for rack in status["racks"] if rack["reachable"]}
    return any(h["name"] == host and h["live"] and h["rack"] in led for h in status["hosts"])


def last_error(lab, uuid):
    """What `vm list` says of that domain, or None if it does not list it."""
    return next((vm["last_error"] for vm in ask(lab, "vm", "list") if vm["uuid"] == uuid), None)


def change_coordinator(lab):
    before = ask(lab, "status")
    lab.command("strike", "kill", before["coordinator"])
    lab.command("undo", "kill", before["coordinator"])
    wait_for(lambda: ask(lab, "status")["term"] != before["term"])


def boot(fleet, host):
    fleet.lab.command("undo", "power-loss", host)
    fleet.wait_for_libvirtd(host)


def kill_libvirtd_in_prepare(fleet, host, name, before_qemu):
    """Drains r01, and stops that host's libvirtd once it has written the arriving domain's status:
    the first one, with pid='0', or else one that names a QEMU. Returns the drain. Call the lab's
    `kill-libvirtd` next."""
    lab = fleet.lab
    pid, status = (
        libvirtd_of(lab, host),
        lab.layout.host(host).libvirt_run / f"libvirt/qemu/{name}.xml",
    )
    if before_qemu:  # that status lasts only milliseconds, so its renaming itself stops libvirtd
        draft = f"/run/libvirt/qemu/{name}.xml.new"  # as libvirtd names it
        stop = [f"--trace-path={draft}", "--trace=/^rename", "--inject=/^rename:signal=STOP"]
        trace = lab.folder / "libvirtd.trace"
        tracer = subprocess.Popen(
            ["strace", f"-fo{trace}", *stop, f"-p{pid}"], stderr=subprocess.PIPE
        )
        assert b"attached" in tracer.stderr.readline()
    drain = spawn(lab, "drain", "r01", *PAUSE)
    deadline = time.monotonic() + 60
    while not (status.exists() and (before_qemu or "pid='0'" not in status.read_text())):
        assert time.monotonic() < deadline
    if before_qemu:
        # A tracer that leaves sooner may take the signal with it.
        while "stopped by SIGSTOP" not in trace.read_text():
            assert time.monotonic() < deadline
        tracer.terminate()
        tracer.communicate()
    os.kill(pid, signal.SIGSTOP)
    assert ("pid='0'" in status.read_text()) == before_qemu, "the moment was missed"
    return drain


def client_with(lab, certificate, key):
    """Returns a test of whether that certificate may cordon a rack."""
    config = tomllib.loads(lab.layout.client_config.read_text())
    config["tls"] |= {"certificate": str(certificate), "key": str(key)}
    (own := lab.folder / "own.toml").write_text(tables.dumps(config))
    command = [BIN / "gangway", "--config", own, "--timeout", "5s", "cordon", "r01"]
    return lambda: subprocess.run(command, capture_output=True).returncode == 0

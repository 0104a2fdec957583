"""Shared by the scripts: a lab of libvirt hosts, and domains with no operating
system.
"""

import contextlib
import json
import re
import subprocess
import sys
import time
import tomllib
import traceback

import libvirt
from common import ask, attempt, json_in, new_folder, notes_on
from domains import Fleet
from gangway_lab import tables
from gangway_lab.breakpoints import Breakpoints
from harness import BIN, Lab, wait_for
from last_rounds import as_the_pause_begins, is_ready_to_save
from virt import has_no_job, qemu_processes

A, A2, B, B2 = "r01-h01", "r01-h02", "r02-h01", "r02-h02"
CONTROL = ["control-1", "control-2", "control-3"]
INACTIVE, CONFIG = libvirt.VIR_DOMAIN_XML_INACTIVE, libvirt.VIR_DOMAIN_AFFECT_CONFIG
MIGRATE = (
    libvirt.VIR_MIGRATE_LIVE
    | libvirt.VIR_MIGRATE_PEER2PEER
    | libvirt.VIR_MIGRATE_TUNNELLED
    | libvirt.VIR_MIGRATE_PERSIST_DEST
    | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
)


def run(case, hosts=(1, 2), make_fleet=Fleet, **options):
    """`case(lab, fleet)` returns whether the defect showed, and a verdict."""
    lab = Lab(new_folder())
    try:
        shown, verdict = case(lab, make_fleet(lab, hosts=hosts, **options))
        status, verdict = int(bool(shown)), ("DEFECT: " if shown else "RIGHT: ") + verdict
    except Exception as error:
        traceback.print_exc()
        for log in lab.layout.hosts.glob("r*/gangwayd.log"):
            print(*(line for line in log.open(errors="replace") if "aborted: " in line))
        status, verdict = 2, f"COULD NOT SET UP: {error!r}"[:300]
    finally:
        with contextlib.suppress(Exception):
            lab.down()
    print(verdict)
    sys.exit(status)


def soon(condition, seconds):
    """The first true value, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


def var_lib(lab, host):
    return lab.layout.host(host).libvirt / "lib"


def image(path, content=b"", size=1 << 20):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.ljust(size, b"\0"))
    return path


def drain(lab, *arguments):
    """The exit status, and the last lines."""
    status, said = attempt(lab, "drain", *arguments, "--max-pause", "60s", timeout=170)
    return status, " | ".join(said.strip().splitlines()[-3:])


def start_drain(lab, *arguments):
    """As lab.start_drain(), but what it prints is kept for end_of()."""
    command = [
        BIN / "gangway",
        "--config",
        lab.layout.client_config,
        "drain",
        *arguments,
        "--max-pause",
        "60s",
    ]
    process = subprocess.Popen(
        command, stdout=open(lab.folder / "drain.txt", "w"), stderr=subprocess.STDOUT
    )
    lab._drains.append(process)
    return process


def end_of(lab, process, seconds=170):
    return process.wait(seconds), " | ".join(
        (lab.folder / "drain.txt").read_text().strip().splitlines()[-3:]
    )


def has_ended_its_moves(lab, source=A):
    """Whether that daemon has logged the end of each move of the last drain. A cancelled drain does not wait
    for that, and until then the daemon may begin one more job of libvirt's on the domain."""
    log = lab.layout.host(source).log.read_text()
    ended = re.findall(r" (?:aborted:|redirected to|moved to) .* move=(\w+)", log)
    moves = json_in(attempt(lab, "drains", "report", "--json")[1])["moves"]
    return all(f"{int(move['id']):016x}" in ended for move in moves)


def await_end_of_abort(lab, fleet, name):
    """Until the domain runs at its source alone, and nothing stands in the way of a `virsh migrate`."""
    wait_for(lambda: has_ended_its_moves(lab))
    await_running_alone(fleet, name)


def await_running_alone(fleet, name):
    states = lambda: {host: copy.state for host, copy in fleet.copies(name).items()}
    wait_for(lambda: states() == {A: "running"})
    wait_for(lambda: has_no_job(fleet.domain(A, name)))


def is_left_suspended(lab, name):
    """`vm list` alone may tell of the moment before a returning libvirtd resumed it."""
    is_held = lambda: notes_on(lab, A, "hold")
    return has_ended_its_moves(lab) and not is_held() and lab.vms()[name]["state"] == "suspended"


def with_breakpoints(lab, name):
    """Call before the domain starts. The lab's probe in QEMU then logs its runs, and heeds held_at()."""
    spec = {
        "seed": 1,
        "name": name,
        "number": 1,
        "vms": {"name": name, "memory": 32 << 20},
        "log": str(lab.layout.guest_log(name)),
    }
    lab.layout.guest_spec(name).write_text(json.dumps(spec))


@contextlib.contextmanager
def held_at(lab, name, moment):
    """Yields a function that waits until the domain's QEMU stands at that moment of a move."""
    breakpoints = Breakpoints(lab.layout)
    breakpoints.set(name, moment, None)
    try:
        yield lambda: wait_for(lambda: breakpoints.caught_on(name, moment))
    finally:
        breakpoints.release(name, moment, None)


def kill_source_in_the_pause(lab, fleet, name, *arguments, target=A):
    """Starts a drain, kills the daemon once the guest has stopped, and cancels the drain. Returns when
    the job's anchor has resumed the domain. It does so only if the devices were not being read, and at the
    breakpoint "paused" they have been."""
    with as_the_pause_begins(lab, name, lambda: fleet.drain(*arguments, "--detach")):
        lab.command("strike", "kill", target)
    assert notes_on(lab, A, "hold")
    lab.gangway("drains", "cancel")
    await_running_alone(fleet, name)


def arriving_qemu(lab, name, source=A):
    """Its pid and its host."""
    return next(each for each in qemu_processes(lab, name).items() if each[1] != source)


def hosts_running(fleet, name):
    return [host for host, copy in fleet.copies(name).items() if copy.state == "running"]


def logged(fleet, host, *words):
    for line in [
        line for line in fleet.log(host).splitlines() if any(word in line for word in words)
    ][-2:]:
        print(f"  {host} logged: {line[:260]}")


def reconfigure(lab, hosts, change):
    """Restarts those daemons after change(configuration)."""
    for host in hosts:
        file = lab.layout.host(host).config
        config = tomllib.loads(file.read_text())
        change(config)
        file.write_text(tables.dumps(config))
        lab.command("strike", "kill", host)
    starts = lambda host: lab.layout.host(host).log.read_text().count("ready, with")
    before = {host: starts(host) for host in hosts if host not in CONTROL}
    lab.command("undo", "kill")
    wait_for(lambda: all(starts(host) > count for host, count in before.items()))
    wait_for(
        lambda: attempt(lab, "host", "list", "--json")[0] == 0
        and all(h["live"] for h in ask(lab, "host", "list"))
    )


@contextlib.contextmanager
def in_last_rounds(lab, fleet, name, *arguments):
    """Starts a drain, and holds the move after its quiet stop: the guest runs, and libvirt has the migration's job.
    A large guest is in that phase for many seconds. It needs with_breakpoints(), and patient() first.
    """
    domain = fleet.domain(A, name)

    with held_at(lab, name, "stopping") as arrive:
        process = start_drain(lab, *arguments)
        arrive()
        lab.command("strike", "pause", arriving_qemu(lab, name)[1])
    try:
        wait_for(lambda: is_ready_to_save(lab, domain))
        yield process
    finally:
        lab.command("undo", "pause")


def patient(lab, fleet):
    reconfigure(lab, [*fleet.uris, *CONTROL], lambda config: config.update(failure_timeout="60s"))

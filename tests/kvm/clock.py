"""Follows a KVM guest's clock through its moves, inside the emulated host. Usage: clock.py FOLDER"""

import contextlib
import re
import shutil
import sys
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "lab"), str(ROOT / "tests/e2e")]

from domains import Fleet, disk, xml
from harness import Lab, wait_for
from libvirt_relay import RESUME, relay_calls
from test_domain_jobs import SAVE, ask_qemu

FIRST, SECOND = "r01-h01", "r02-h01"
# A boot sector: cli; hlt. KVM then counts nothing for the guest, however long that runs.
HALTS_FOR_GOOD = b"\xfa\xf4".ljust(510, b"\0") + b"\x55\xaa"
SECTION = b"\x08kvmclock\0\0\0\0\0\0\0\1"


def clock_of(domain):
    """In nanoseconds. This QEMU must have stopped the guest itself."""
    ask_qemu(domain, SAVE, filename="/var/tmp/devices", live=False)
    return int.from_bytes(Path("/var/tmp/devices").read_bytes().split(SECTION)[1][:8])


def assert_goes_on_from(clock, domain):
    began = time.monotonic_ns()
    domain.resume()
    domain.suspend()
    most, passed = time.monotonic_ns() - began, clock_of(domain) - clock
    print(f"from {clock} ns its clock went on by {passed}, in {most}", flush=True)
    assert 0 < passed <= most


def drain(lab, source):
    return lab.start_drain(source[:3], max_pause="300s")


def suspended_guest_moves_twice(lab, fleet):
    domain = fleet.domain(FIRST, "web")
    domain.suspend()
    clock = clock_of(domain)
    for source in (FIRST, SECOND):
        assert drain(lab, source).wait() == 0, f"it has not left {source}"
        lab.gangway("uncordon", source[:3])
    assert fleet.copy(FIRST, "web").state == "paused"
    assert_goes_on_from(clock, fleet.domain(FIRST, "web"))
    fleet.domain(FIRST, "web").resume()


@contextlib.contextmanager
def daemon_dead_after_finish(lab, fleet, source, destination):
    """Yields the new copy, and the guest's clock from before the move."""
    resumes = threading.Event()

    def lose_first_resume(procedure, call):
        if procedure != RESUME or resumes.is_set():
            return call
        resumes.set()
        return b""

    relay_calls(lab, fleet, destination, lose_first_resume)
    domain = fleet.domain(source, "web")
    domain.suspend()
    clock = clock_of(domain)
    domain.resume()
    draining = drain(lab, source)
    assert resumes.wait(120)
    lab.command("strike", "kill", destination)
    yield fleet.domain(destination, "web"), clock
    lab.command("undo", "kill")
    assert draining.wait() == 0
    lab.gangway("uncordon", source[:3])


def next_daemon_resumes_only_a_guest_that_never_ran(lab, fleet):
    ask = {"command-line": "info registers"}
    halted = re.compile(r"EIP=00007c02 .* HLT=1")
    first = fleet.domain(FIRST, "web")
    wait_for(lambda: halted.search(ask_qemu(first, "human-monitor-command", **ask)))
    with daemon_dead_after_finish(lab, fleet, FIRST, SECOND) as (domain, clock):
        pass
    assert fleet.copy(SECOND, "web").state == "running"
    domain.suspend()
    assert clock_of(domain) > clock
    domain.resume()

    with daemon_dead_after_finish(lab, fleet, SECOND, FIRST) as (domain, _):
        domain.resume()
        domain.suspend()
        clock = clock_of(domain)
    assert fleet.copy(FIRST, "web").state == "paused"
    assert_goes_on_from(clock, domain)


def main(folder):
    lab = Lab(Path("/var/tmp"))
    try:
        fleet = Fleet(lab, (1, 1), type="kvm")
        lab.layout.guests.mkdir(exist_ok=True)
        (image := lab.layout.guests / "web.img").write_bytes(HALTS_FOR_GOOD.ljust(1 << 20, b"\0"))
        definition = xml("web", devices=disk(image)).replace("type='qemu'", "type='kvm'")
        fleet.connection(FIRST).defineXML(definition).create()
        wait_for(lambda: fleet.running() == {"web": FIRST})
        for case in (suspended_guest_moves_twice, next_daemon_resumes_only_a_guest_that_never_ran):
            case(lab, fleet)
            print(f"passed: {case.__name__}", flush=True)
    finally:
        for log in lab.layout.root.rglob("*.log"):
            shutil.copyfile(log, Path(folder, "-".join(log.relative_to(lab.layout.root).parts)))


if __name__ == "__main__":
    main(*sys.argv[1:])

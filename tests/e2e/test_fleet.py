"""What hosts cost that take no part in a drain, or that are slow to answer."""

import contextlib
import json
import os
import re
import subprocess
import time
from pathlib import Path

import pytest
from gangway_lab import processes
from harness import needs_root, wait_for
from virt import cluster, libvirtd_of, linux

pytestmark = needs_root


def start_tiny(lab, count, hosts):
    document = cluster(linux("tiny", "tiny", "32MiB") | {"count": count}, hosts=hosts)
    document["libvirt"]["ownership"] = True
    lab.up(document)
    wait_for(lambda: len(lab.vms()) == count)


@contextlib.contextmanager
def traced(pid, log, *options):
    """strace stops a daemon twice in each of its system calls, also in those that it leaves alone.
    If it or the daemon's loop then had to wait for a core, one turn of that could take seconds."""
    os.sched_setscheduler(pid, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    os.setpriority(os.PRIO_PROCESS, pid, -20)
    line = ["nice", "-n-20", "strace", "-fqqx", "-o", log, *options, "-p", str(pid)]
    tracer = subprocess.Popen(line, start_new_session=True)
    try:
        wait_for(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{pid}/status").read_text())
        yield
    finally:
        tracer.terminate()
        tracer.wait()


@pytest.mark.long
def test_all_domains_move_although_storage_is_slow_and_other_hosts_hang(lab):
    start_tiny(lab, 8, hosts=(1, 4))
    lab.command("strike", "pause", "r02-h04")
    processes.freeze([libvirtd_of(lab, "r02-h03")])
    slow = [f"--trace-path={disk}" for disk in (lab.layout.guests / "nfs").glob("*.qcow2")]
    slow += ["--trace=%file", "--inject=%file:delay_enter=400ms"]
    with contextlib.ExitStack() as stack:
        for host in ("r02-h01", "r02-h02"):
            stack.enter_context(traced(lab.hosts()[host]["pid"], lab.folder / host, *slow))
        lab.drain("r01")
    assert "(DELAYED)" in (lab.folder / "r02-h01").read_text()
    for host in ("r02-h01", "r02-h02"):
        on_its_loop = rf"(?m)^{lab.hosts()[host]['pid']} .*\(DELAYED\)"
        assert not re.findall(on_its_loop, (lab.folder / host).read_text())
    assert {vm["host"] for vm in lab.vms().values()} <= {"r02-h01", "r02-h02"}
    report = json.loads(lab.gangway("drains", "report", "--json").stdout)
    assert report["drain"]["moves"]["aborted"] == 0


def cpu_seconds(pid):
    """Of all its threads, also those that have ended. /proc has that only in whole ticks."""
    return time.clock_gettime((~pid << 3) | 2)  # as clock_getcpuclockid() makes it


def hashing_seconds(pid):
    """By thread. Only the background hasher's have the lowest priority."""
    seconds = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if os.getpriority(os.PRIO_PROCESS, int(task.name)) == 19:
                seconds[task] = int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def cost_of_an_idle_host(lab, seconds):
    """With 20 domains: its share of a core, and its calls a second to libvirt and to storage."""
    start_tiny(lab, 40, hosts=(2, 2))
    # strace costs time, so one host is traced and its twin is timed.
    daemon, libvirtd = lab.hosts()["r01-h02"]["pid"], libvirtd_of(lab, "r01-h02")
    log = lab.folder / "calls"
    with traced(lab.hosts()["r01-h01"]["pid"], log, "-s16", "--trace=%file,write"):
        before, hashed = (cpu_seconds(daemon), cpu_seconds(libvirtd)), hashing_seconds(daemon)
        at_first = sum(hashed.values())
        for _ in range(seconds):
            time.sleep(1)
            hashed |= hashing_seconds(daemon)
        own = cpu_seconds(daemon) - before[0] - (sum(hashed.values()) - at_first)
        libvirts = cpu_seconds(libvirtd) - before[1]
    calls = log.read_text()
    to_libvirt = len(re.findall(r'write\(\d+, "(?:\\x..){4}\\x20\\x00\\x80', calls))
    to_storage = calls.count(str(lab.layout.guests / "nfs"))
    print(
        f"gangwayd {own / seconds:.3%}, libvirtd {libvirts / seconds:.3%}; calls a second:"
        f" {to_libvirt / seconds:.2f} to libvirt, {to_storage / seconds:.2f} to storage"
    )
    return (own + libvirts) / seconds, to_libvirt / seconds, to_storage / seconds


@pytest.mark.long
def test_an_idle_host_makes_few_calls(lab):
    _, to_libvirt, to_storage = cost_of_an_idle_host(lab, 15)
    assert 0 < to_libvirt < 1 and to_storage < 1


@pytest.mark.long
@pytest.mark.slow
def test_an_idle_host_costs_next_to_nothing_for_over_a_minute(lab):
    share, to_libvirt, to_storage = cost_of_an_idle_host(lab, 65)
    assert share < 0.005 and 0 < to_libvirt < 1 and to_storage < 1

"""What hosts cost that take no part in a drain, or that are slow to answer."""

import contextlib
import json
import signal
import subprocess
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
    tracer = subprocess.Popen(["strace", "-fqqx", "-o", log, *options, "-p", str(pid)])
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
    processes.send([libvirtd_of(lab, "r02-h03")], signal.SIGSTOP)
    slow = [f"--trace-path={disk}" for disk in (lab.layout.guests / "nfs").glob("*.qcow2")]
    slow += ["--trace=%file", "--inject=%file:delay_enter=400ms"]
    with contextlib.ExitStack() as stack:
        for host in ("r02-h01", "r02-h02"):
            stack.enter_context(traced(lab.hosts()[host]["pid"], lab.folder / host, *slow))
        lab.drain("r01")
    assert "(DELAYED)" in (lab.folder / "r02-h01").read_text()
    assert {vm["host"] for vm in lab.vms().values()} <= {"r02-h01", "r02-h02"}
    report = json.loads(lab.gangway("drains", "report", "--json").stdout)
    assert report["drain"]["moves"]["aborted"] == 0

"""While a domain is copied, libvirt at its destination is busy with another domain for 70 s, so
listing domains blocks.

Here the other domain's start hook is slow. Ending a large or stuck domain, or a dead NFS
server, holds the same lock. libvirtd answers every call about the moving domain meanwhile. With
the argument `control`, the hook takes 1 s.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import signal
import subprocess
import sys
import time

from common import lab_up
from domains import xml
from handover_lab import last_drain, libvirt_hosts, run, show_log, start_drain
from harness import wait_for
from virt import Hosts, libvirtd_of, linux, qemu_processes

GUEST, SOURCE, LIMIT = "linux-0001", "r01-h01", 2
BUSY = 1 if "control" in sys.argv else 70


def main():
    with lab_up(libvirt_hosts(linux("memory"))) as lab, contextlib.ExitStack() as stack:
        hosts = Hosts(lab)
        for host in ("r02-h01", "r02-h02"):
            hook = lab.layout.host(host).libvirt / "etc/hooks/qemu"
            hook.parent.mkdir(exist_ok=True)
            hook.write_text(
                f'#!/bin/sh\ncat >/dev/null\n[ "$1 $2" != "other prepare" ] || sleep {BUSY}\n'
            )
            hook.chmod(0o755)
            os.kill(libvirtd_of(lab, host), signal.SIGHUP)
        time.sleep(2)
        drain = start_drain(lab, "r01", "--cap", "2Mbps", max_pause=f"{LIMIT}s")
        wait_for(
            lambda: any(file.stat().st_size for file in lab.layout.hosts.glob("r02*/arrivals"))
        )
        [destination] = [host for host in qemu_processes(lab, GUEST).values() if host != SOURCE]
        hosts.connection(destination).defineXML(xml("other"))
        start = subprocess.Popen(["virsh", "-q", "-c", hosts.uris[destination], "start", "other"])
        stack.callback(lambda: (start.kill(), start.wait()))
        time.sleep(23)
        lab.gangway("drains", "set-cap", "400Mbps")
        wait_for(lambda: lab.vms()[GUEST]["host"] != SOURCE, 150)
        time.sleep(5)
        asked = time.monotonic()
        state = hosts.copy(destination, GUEST)
        print(
            f"5 s after the handover, libvirt answers in {time.monotonic() - asked:.3f} s that it is",
            state and state.state,
        )
        show_log(lab, destination, "guest=" + GUEST, last=1)
        wait_for(lambda: lab.log(GUEST)[-1]["event"] == "resume", 120)
        drain.wait(120)
        lines = lab.log(GUEST)
        real = max(
            (b["monotonic_ns"] - a["monotonic_ns"]) / 1e9
            for a, b in zip(lines, lines[1:])
            if a["event"] == "pause"
        )
        told = (
            max(int(move.get("stats", {}).get("pause_us", 0)) for move in last_drain(lab)["moves"])
            / 1e6
        )
        print(
            f"the longest pause: {real:.1f} s inside QEMU, and {told:.1f} s in the report; the limit was {LIMIT} s"
        )
        if real > 2 * LIMIT:
            return (
                True,
                f"the daemon itself refused to resume the domain for {real:.0f} s, because of another domain",
            )
        return False, "the pause was short"


run(main)

"""The destination's QEMU cannot take its disk's lock, so each resume there fails. The source could
run the domain.

QEMU takes that lock only as it resumes, which is after the handover. A lock on a SAN's block
device is local to one host. To imitate that, the destinations' libvirt sees a copy of the disk,
which `qemu-io` has open for 90 s. With the argument `control`, nothing has the copy open.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import subprocess
import sys
import time

from common import lab_up
from domains import disk, xml
from handover_lab import libvirt_hosts, run, show_log, start_drain, states
from harness import wait_for
from virt import Hosts, libvirtd_of

GUEST, SOURCE, WAIT = "db", "r01-h01", 90


def main():
    with lab_up(libvirt_hosts()) as lab, contextlib.ExitStack() as stack:
        hosts = Hosts(lab)
        lab.layout.guests.mkdir(exist_ok=True)
        volume, view = lab.layout.guests / "volume", lab.layout.guests / "volume-in-r02"
        for file in (volume, view):
            file.write_bytes(bytes(1 << 20))
        for host in ("r02-h01", "r02-h02"):
            enter = ["nsenter", "--mount", "--target", str(libvirtd_of(lab, host))]
            subprocess.run([*enter, "mount", "-n", "--bind", view, volume], check=True)
        if "control" not in sys.argv:
            holder = subprocess.Popen(["qemu-io", "-f", "raw", "-c", "sleep 300000", view])
            stack.callback(lambda: (holder.kill(), holder.wait()))
        hosts.connection(SOURCE).defineXML(xml(GUEST, devices=disk(volume))).create()
        wait_for(lambda: lab.vms().get(GUEST, {}).get("state") == "running")

        drain = start_drain(lab, "r01", max_pause="2s")
        paused_since, longest, end = None, 0, time.monotonic() + WAIT
        while time.monotonic() < end and drain.poll() is None:
            is_running = "running" in states(hosts, GUEST).values()
            paused_since = None if is_running else paused_since or time.monotonic()
            longest = max(longest, time.monotonic() - (paused_since or time.monotonic()))
            time.sleep(0.2)
        vm = lab.vms()[GUEST]
        show_log(lab, vm["host"], "guest=", last=2)
        print("libvirt has:", states(hosts, GUEST))
        print(
            "vm list says:",
            {key: vm[key] for key in ("state", "host", "uncommitted_source", "last_error")},
        )
        print(
            "the drain's last line:",
            (lab.folder / "drain.out").read_text().splitlines()[-1],
            "; exit status:",
            drain.poll(),
        )
        if longest > 30:
            return (
                True,
                f"the domain has been paused on both hosts for {longest:.0f} s, and is listed as {vm['state']}",
            )
        return False, f"the domain never stood still for more than {longest:.1f} s"


run(main)

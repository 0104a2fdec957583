"""Needs libvirt 11.3 and QEMU 10: set GANGWAY_LAB_OVERLAY as tests/libvirt/backports does. On
libvirt 9.0 it passes. A domain has a qcow2 image on a shared block device, with cache=none, and
a checkpoint for incremental backups. The destination is cut off while it loads the device
state. Its libvirt opens the image for writing as it loads. The move is aborted, and the source
runs on. When the cut ends, Gangway ends the destination's QEMU in order, and that QEMU writes
its bitmap into clusters which the guest has filled meanwhile. With the argument `control`, the
domain has no checkpoint.
"""

# Open: expected to fail until this defect is fixed.

import os
import signal
import subprocess
import sys
import time

import libvirt
from common import attempt
from disk_jobs import (
    LUN,
    counts,
    damage,
    disk_xml,
    lost_writes,
    reasons,
    shared_lun,
    works,
    writer_image,
)
from gangway_lab import processes
from harness import wait_for
from small import A, arriving_qemu, held_at, run, soon, start_drain, with_breakpoints
from virt import qemu_processes


def case(lab, fleet):
    file = writer_image(lab.layout.guests / "lun.qcow2", "qcow2")
    os.truncate(file, 160 << 20)
    with shared_lun(lab, fleet, file) as device:
        with_breakpoints(lab, "db")
        # IDE, since the firmware uses a virtio disk without a write cache, as no operating system does.
        domain = fleet.start(
            A,
            "db",
            devices=disk_xml(LUN, "qcow2", "cache='none'", target="hda", bus="ide", kind="block"),
        )
        print(
            "libvirt", fleet.connection(A).getLibVersion(), "QEMU", fleet.connection(A).getVersion()
        )
        if "control" not in sys.argv:
            domain.checkpointCreateXML("<domaincheckpoint><name>monday</name></domaincheckpoint>")
        fleet.wait_until_listed({"db": A})
        assert works(domain)

        if attempt(lab, "drain", "r01", "--dry-run", "--max-pause", "60s")[0] == 3:
            return False, "the domain is refused"
        with held_at(lab, "db", "paused") as arrive:
            start_drain(lab, "r01")
            arrive()
            pid, destination = arriving_qemu(lab, "db")
            processes.send([pid], signal.SIGSTOP)
        wait_for(
            lambda: list(lab.layout.host(destination).run_dir.glob("*/hold")), 10
        )  # it has the device state
        lab.command("strike", "partition", destination)
        processes.send([pid], signal.SIGCONT)
        resumed = soon(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_RUNNING, 30)
        attempt(lab, "drains", "pause")  # no second attempt
        time.sleep(3)
        print(
            "the source runs again:",
            bool(resumed),
            "; the destination's QEMU is still there:",
            pid in qemu_processes(lab, "db"),
        )
        lab.command("undo", "partition")
        wait_for(lambda: len(fleet.copies("db")) == 1, 60)
        print("aborted because:", reasons(lab)[:1])
        domain = fleet.domain(next(iter(fleet.copies("db"))), "db")
        assert works(domain)
        time.sleep(2)
        domain.suspend()
        last, wrong, failed = counts(domain)
        domain.destroy()
        broken = damage(device)
        try:
            lost = lost_writes(device, last)
        except subprocess.CalledProcessError as error:
            lost, broken = [], broken or error.stderr.strip()
    print(
        f"the guest made {last} writes, and saw {wrong} wrong reads and {failed} errors; no longer on its disk: {lost[:10]}"
    )
    print("qemu-img check:", broken or "no errors")
    return (
        lost or wrong or failed or broken,
        f"{len(lost)} of the guest's blocks were overwritten; the image is {'damaged' if broken else 'whole'}",
    )


run(case)

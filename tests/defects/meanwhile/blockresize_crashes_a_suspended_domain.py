"""A domain is paused, as it would be by a full disk. A drain moves it, or tries to and is aborted.
Either way QEMU 7.2 is left with inactive disks. `virsh blockresize`, which is what one does
about a full disk, then crashes it. With the argument `control` there is no drain.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

import libvirt
from common import attempt
from disk_jobs import disk_xml, works, writer_image
from gangway_lab import processes
from harness import wait_for
from small import A, arriving_qemu, drain, run, start_drain
from virt import incoming_qemus_held


def case(lab, fleet):
    crashed = []
    for name in ("moved", "aborted"):
        domain = fleet.start(
            A,
            name,
            devices=disk_xml(writer_image(lab.layout.guests / f"{name}.qcow2", "qcow2"), "qcow2"),
        )
        assert works(domain)
        domain.suspend()
        wait_for(lambda: fleet.running().get(name) == A)
        if "control" in sys.argv:
            status = None
        elif name == "moved":
            status = drain(lab, "r01")[0]
        else:  # the destination's QEMU dies as it loads
            with incoming_qemus_held(lab) as is_held:
                process = start_drain(lab, "r01")
                wait_for(is_held)
                pid, destination = arriving_qemu(lab, name)
                holds = lambda: set(lab.layout.host(destination).run_dir.glob("*/hold"))
                deadline = time.monotonic() + 30
            while not holds() and time.monotonic() < deadline:
                pass
            processes.kill([pid])
            status = process.wait(170)
        attempt(lab, "uncordon", "r01")
        time.sleep(1)
        host = fleet.running()[name]
        try:
            fleet.domain(host, name).blockResize("vda", 200 << 10)
        except libvirt.libvirtError as error:
            print("blockresize:", error)
        time.sleep(1)
        log = (lab.layout.host(host).libvirt / f"log/libvirt/qemu/{name}.log").read_text()
        print(
            f"{name}: the drain's status was {status}; on {host} it is now {fleet.copy(host, name).state}",
            *[line for line in log.splitlines() if "Assert" in line],
        )
        if fleet.copy(host, name).state == "shut off":
            crashed.append(name)
    return crashed, f"QEMU crashed for: {crashed}"


run(case)

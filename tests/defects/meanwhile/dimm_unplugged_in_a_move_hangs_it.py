"""`virsh detach-device` asks a guest to give up a DIMM, and the guest does so in the last rounds
of its move. The move then never reaches its pause. libvirt drops QEMU's event after 30 s, so
the XML keeps a DIMM that QEMU no longer has. With the argument `control`, the guest keeps the
DIMM.
"""

# Open: expected to fail until this defect is fixed.

import sys
import time

import libvirt_qemu
from common import attempt
from disk_jobs import LIVE
from domains import disk
from small import (
    A,
    in_last_rounds,
    obedient_disk,
    patient,
    run,
    soon,
    start_drain,
    tell,
    with_breakpoints,
)

NUMA = "<maxMemory slots='2' unit='MiB'>2048</maxMemory><cpu><numa><cell cpus='0' memory='32' unit='MiB'/></numa></cpu>"
DIMM = "<memory model='dimm'><target><size unit='MiB'>16</size><node>0</node></target><alias name='ua-dimm'/></memory>"


def case(lab, fleet):
    patient(lab, fleet)
    with_breakpoints(lab, "db")
    file = obedient_disk(lab.layout.guests / "db")
    file.write_bytes(
        file.read_bytes().replace(bytes.fromhex("ba0406ef"), bytes.fromhex("ba140aee"))
    )  # ACPI's port for memory slots
    domain = fleet.start(A, "db", NUMA, disk(file) + DIMM)
    fleet.wait_until_listed({"db": A})
    time.sleep(2)
    domain.detachDeviceAlias("ua-dimm", LIVE)
    with in_last_rounds(lab, fleet, "db", "r01") as process:
        if "control" not in sys.argv:
            tell(file, 8)  # eject
        time.sleep(1)
    hangs = not soon(lambda: process.poll() is not None, 45)
    print("the drain:", (lab.folder / "drain.txt").read_text().strip().splitlines()[-1])
    if hangs:
        attempt(lab, "drains", "cancel")
        process.wait(60)
        time.sleep(2)
        in_qemu = "ua-dimm" in libvirt_qemu.qemuMonitorCommand(
            domain, "info memory-devices", libvirt_qemu.VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP
        )
        print(
            "after a cancel, libvirt has the DIMM:",
            "ua-dimm" in domain.XMLDesc(),
            "; QEMU has it:",
            in_qemu,
        )
        lab.gangway("uncordon", "r01")
        process = start_drain(lab, "r01")
        soon(lambda: process.poll() is not None, 15)
        print(
            "a second drain:", (lab.folder / "drain.txt").read_text().strip().splitlines()[-1][:400]
        )
    return hangs, "the move has not ended after 45 s" if hangs else "the drain has ended"


run(case)

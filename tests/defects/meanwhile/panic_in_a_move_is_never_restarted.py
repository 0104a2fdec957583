"""Three guests meet an event in the last rounds of their moves, for which their definitions say
"go on running": a panic with on_crash=restart, a watchdog with action=dump, and a power-off
with on_poweroff=restart. libvirt's action waits for the move's job, and Gangway takes the stop
for a `virsh suspend`. With the argument `control` there is no drain.
"""

# Open: expected to fail until this defect is fixed.

import struct
import sys
import time

from disk_jobs import qemu_state
from domains import disk
from harness import wait_for
from small import (
    A,
    POWER_OFF,
    end_of,
    in_last_rounds,
    obedient_disk,
    patient,
    run,
    soon,
    tell,
    with_breakpoints,
)

CASES = {  # XML, devices, and what the guest writes to which port
    "panic": ("<on_crash>restart</on_crash>", "<panic model='isa'/>", 0x505, 1),
    "watchdog": ("", "<watchdog model='ib700' action='dump'/>", 0x443, 15),
    "poweroff": ("<on_poweroff>restart</on_poweroff>", "", 0x604, POWER_OFF),
}


def case(lab, fleet):
    patient(lab, fleet)
    down = []
    for name, (more, devices, port, value) in CASES.items():
        with_breakpoints(lab, name)
        file = obedient_disk(lab.layout.guests / name)
        if port != 0x604:  # out dx, al, to that port
            file.write_bytes(
                file.read_bytes().replace(
                    bytes.fromhex("ba0406ef"), b"\xba" + struct.pack("<H", port) + b"\xee"
                )
            )
        fleet.start(A, name, more, disk(file) + devices)
        wait_for(lambda: fleet.running().get(name) == A)
        time.sleep(2)
        said = None
        if "control" in sys.argv:
            tell(file, value)
            time.sleep(2)
        else:
            with in_last_rounds(lab, fleet, name, "r01") as process:
                tell(file, value)
                time.sleep(1)
            said = end_of(lab, process)
            lab.gangway("uncordon", "r01")
        runs = soon(
            lambda: any(copy.state == "running" for copy in fleet.copies(name).values()), 10
        )
        states = {
            host: (copy.state, copy.state != "shut off" and qemu_state(fleet.domain(host, name)))
            for host, copy in fleet.copies(name).items()
        }
        print(
            f"{name}: libvirt and QEMU say {states}; listed as running on {fleet.running().get(name)}; drain: {said and (said[0], said[1][-26:])}"
        )
        if not runs:
            down.append(name)
    return down, f"these guests do not run: {down}"


run(case)

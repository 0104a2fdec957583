"""A guest suspends itself to RAM (ACPI S3) after its move has begun. Gangway checks for that only
at the start. The move hangs, and even after a cancel the guest's QEMU stays stopped in the
middle of its migration. libvirt and `vm list` both say "running".
"""

# Open: expected to fail until this defect is fixed.

import json
import time

import libvirt
import libvirt_qemu
from common import attempt
from domains import disk
from harness import wait_for
from small import A, SLEEP, end_of, logged, obedient_disk, run, soon, start_drain, tell
from virt import incoming_qemus_held


def case(lab, fleet):
    file = obedient_disk(lab.layout.guests / "desktop")
    domain = fleet.start(A, "desktop", devices=disk(file))
    fleet.wait_until_listed({"desktop": A})
    time.sleep(2)
    with incoming_qemus_held(lab) as is_held:  # the move has begun; a real one copies for minutes
        process = start_drain(lab, "r01")
        wait_for(is_held)
        tell(file, SLEEP)
        wait_for(lambda: domain.state()[0] == libvirt.VIR_DOMAIN_PMSUSPENDED, 10)
    if not soon(lambda: process.poll() is not None, 40):
        attempt(lab, "drains", "cancel")
    print("drain:", end_of(lab, process, 60))
    logged(fleet, A, "aborted", "resuming")

    def qemu_state():
        live = [host for host, copy in fleet.copies("desktop").items() if copy.state != "shut off"]
        ask_qemu = lambda host: libvirt_qemu.qemuMonitorCommand(
            fleet.domain(host, "desktop"), '{"execute": "query-status"}', 0
        )
        return [json.loads(ask_qemu(host))["return"]["status"] for host in live]

    print(
        "libvirt:", fleet.copies("desktop"), "; vm list:", fleet.running(), "; QEMU:", qemu_state()
    )
    return (
        not set(qemu_state()) & {"running", "suspended"},
        f"after the drain, the guest's QEMU is in the state {qemu_state()}",
    )


run(case)

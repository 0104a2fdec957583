"""`virsh reboot` presses the guest's power button, and libvirt notes at the source that it must
reset the guest afterwards. A drain moves the guest while it is shutting down. At the
destination nobody has that note, so the guest stays off. The drain has said "safe". A second
guest finishes its shutdown in the last rounds of its move. Its reset cannot get past the move's
job, and after 30 s libvirt kills it.
"""

# Open: expected to fail until this defect is fixed.

import time

from domains import disk
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from small import (
    A,
    A2,
    POWER_OFF,
    arriving_qemu,
    end_of,
    held_at,
    obedient_disk,
    patient,
    run,
    soon,
    start_drain,
    tell,
    with_breakpoints,
)


def case(lab, fleet):
    patient(lab, fleet)
    disks = {name: obedient_disk(lab.layout.guests / name) for name in ("web", "control", "late")}
    domains = [
        fleet.start(host, name, devices=disk(disks[name]))
        for host, name in ((A, "web"), (A2, "control"))
    ]
    fleet.wait_until_listed({"web": A, "control": A2})
    for domain in domains:
        domain.reboot()
    process = start_drain(lab, A, "--to", "r02")
    soon(lambda: process.poll() is not None, 20)  # the guests need this long to shut down
    tell(disks["web"], POWER_OFF), tell(disks["control"], POWER_OFF)
    print("drain:", end_of(lab, process))
    time.sleep(5)
    print("not moved:", fleet.copies("control"), "; moved:", fleet.copies("web"))
    assert fleet.copy(A2, "control").state == "running"
    lab.gangway("uncordon", A)

    with_breakpoints(lab, "late")
    domain = fleet.start(A, "late", devices=disk(disks["late"]))
    wait_for(lambda: fleet.running().get("late") == A)
    domain.reboot()
    with held_at(lab, "late", "stopping"):  # the quiet stop
        process = start_drain(lab, A, "--to", "r02")
        if soon(lambda: Breakpoints(lab.layout).caught_on("late", "stopping"), 20):
            lab.command(
                "strike", "pause", arriving_qemu(lab, "late")[1]
            )  # it stands for the last rounds of a large guest
    time.sleep(1)
    tell(disks["late"], POWER_OFF)
    time.sleep(0.5)
    lab.command("undo", "pause")
    print("second drain:", end_of(lab, process))
    time.sleep(2)
    print("shut down in its last rounds:", fleet.copies("late"))
    off = [
        name
        for name in ("web", "late")
        if all(copy.state != "running" for copy in fleet.copies(name).values())
    ]
    return off, f"after `virsh reboot` and a drain, these are off: {off}"


run(case, hosts=(2, 2))

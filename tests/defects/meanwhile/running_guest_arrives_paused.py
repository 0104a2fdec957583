"""Gangway keeps a guest running by not reading the end of QEMU's stream. If what is left fits in
the socket's buffer, QEMU stops the guest by itself. That happens when QEMU skips pages, as for
virtio-mem. Gangway then takes the guest for one that was suspended: it arrives paused, and
stays so.
"""

# Open: expected to fail until this defect is fixed.

import time

from domains import disk, xml
from harness import wait_for
from small import (
    A,
    arriving_qemu,
    end_of,
    held_at,
    obedient_disk,
    patient,
    run,
    start_drain,
    with_breakpoints,
)

NUMA = "<maxMemory slots='2' unit='GiB'>4</maxMemory><cpu><numa><cell cpus='0' memory='256' unit='MiB'/></numa></cpu>"
PLUGGABLE = """<memory model='virtio-mem'><target><size unit='MiB'>224</size><node>0</node><block unit='MiB'>2</block>
    <requested unit='MiB'>0</requested></target></memory>"""
NETWORK = "<interface type='bridge'><source bridge='guests'/><model type='virtio'/><rom enabled='no'/></interface>"


def case(lab, fleet):
    patient(lab, fleet)
    states = {}
    for name, device in (("control", ""), ("virtio-mem", PLUGGABLE)):
        with_breakpoints(lab, name)
        devices = disk(obedient_disk(lab.layout.guests / name)) + NETWORK + device
        domain = fleet.connection(A).defineXML(
            xml(name, NUMA, devices).replace(">32<", ">480<" if device else ">256<")
        )
        domain.create()
        wait_for(lambda: fleet.running().get(name) == A)
        time.sleep(2)
        with held_at(lab, name, "stopping") as arrive:  # the quiet stop
            process = start_drain(lab, "r01")
            arrive()
            lab.command(
                "strike", "pause", arriving_qemu(lab, name)[1]
            )  # it stands for the last rounds of a large guest
        time.sleep(2)
        during = fleet.copy(A, name).state
        lab.command("undo", "pause")
        ended = end_of(lab, process)
        time.sleep(5)
        states[name] = [copy.state for copy in fleet.copies(name).values()]
        print(
            f"{name}: in its last rounds {during}; afterwards {fleet.copies(name)}; vm list says {lab.vms()[name]['state']}; drain: {ended}"
        )
        lab.gangway("uncordon", "r01")
    assert states["control"] == ["running"]
    return (
        "running" not in states["virtio-mem"],
        f"the guest was running, and is now {states['virtio-mem']}",
    )


run(case)

"""A destination that is back undefines the latest definition before the source has reported anything.

The source's libvirtd is down when the domain is returned to it. Its daemon reads the verdict, and
from then on no longer counts as fenced, although it has not yet said that it waits for the disks. The
destination returns meanwhile, with the only definition that has the guest's second disk. In the
control the source's libvirtd is back first.
"""


import subprocess

import libvirt

from faults_lab import (
    Bug,
    CONTROL,
    SOURCE,
    attempt,
    boot,
    drain_held,
    last_error,
    run,
    watch,
    within,
)
from domains import Fleet, disk
from harness import wait_for
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    for name in ("db.img", "data.img"):
        (lab.layout.guests / name).write_bytes(bytes(1 << 20))
    uuid = fleet.start(SOURCE, "db", devices=disk(lab.layout.guests / "db.img")).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (_, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.domain(destination, "db").attachDeviceFlags(
        disk(lab.layout.guests / "data.img").replace("vda", "vdb"),
        libvirt.VIR_DOMAIN_AFFECT_LIVE | libvirt.VIR_DOMAIN_AFFECT_CONFIG,
    )
    subprocess.run(["sync", "--file-system", lab.layout.host(destination).libvirt], check=True)
    lab.command("strike", "kill-libvirtd", SOURCE)
    fleet.cut_power(destination)
    wait_for(lambda: any(event["kind"] == "returned" for event in lab.events("db")))

    def start_libvirtd():
        lab.command("undo", "kill-libvirtd")
        fleet.wait_for_libvirtd(SOURCE)
        wait_for(lambda: "vm settle" in (last_error(lab, uuid) or ""))

    if CONTROL:
        start_libvirtd()
    boot(fleet, destination)
    fleet.wait_until_live([destination])
    within(8, lambda: destination not in move_files(lab))
    if not CONTROL:
        start_libvirtd()

    status, _ = attempt(lab, "vm", "settle", "db", "--on", destination)
    is_there = destination in fleet.copies("db")  # the source may be undefining its own just now
    if not (is_there and "data.img" in fleet.domain(destination, "db").XMLDesc()):
        attempt(lab, "events")
        raise Bug(f"no definition of db has its second disk, and `vm settle` exits with {status}")
    return f"db is on {destination}, with both disks"


run(case)

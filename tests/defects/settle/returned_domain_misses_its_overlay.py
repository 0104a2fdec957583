"""A source that cannot see its storage takes that for "no snapshot", and frees a returned domain.

The destination's daemon dies as the domain resumes. The domain gets a snapshot there, and both hosts
then lose power. The source boots before the shared storage is back. In the control it is back first.
"""


import re

import libvirt
import subprocess

from ownership_lab import (
    Bug,
    CONTROL,
    SOURCE,
    drain_held,
    last_error,
    run,
    start_when_settled,
    watch,
    within,
)
from domains import Fleet, disk
from harness import wait_for
from pathlib import Path
from virt import move_files


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "db")
    (storage := lab.layout.guests / "images").mkdir()
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", storage / "db.qcow2", "1M"], check=True)
    device = disk(storage / "db.qcow2").replace("'raw'", "'qcow2'")
    uuid = fleet.start(SOURCE, "db", devices=device).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "resumed") as (drain, destination):
        lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    fleet.domain(destination, "db").snapshotCreateXML(
        "<domainsnapshot><name>nightly</name></domainsnapshot>",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY,
    )
    fleet.cut_power(SOURCE, confirm=False)
    fleet.cut_power(destination)
    wait_for(lambda: any(event["kind"] == "returned" for event in lab.events("db")))
    if not CONTROL:  # an empty mount point
        storage.rename(storage.with_name("away"))
        storage.mkdir()
    lab.command("undo", "power-loss", SOURCE)
    fleet.wait_for_libvirtd(SOURCE)
    within(30, lambda: SOURCE not in move_files(lab) or "--disk" in (last_error(lab, uuid) or ""))
    if not CONTROL:
        storage.with_name("away").rename(storage)

    domain = fleet.domain(SOURCE, "db")
    if not start_when_settled(domain, 10):
        return f"db is held back: {last_error(lab, uuid)!r:.90}"
    file = Path(re.search("<source file='(.*?)'", domain.XMLDesc())[1]).name
    if file != "db.nightly":
        raise Bug(f"db starts on {file}, although its overlay db.nightly lies beside that")
    return "db starts on its overlay"


run(case)

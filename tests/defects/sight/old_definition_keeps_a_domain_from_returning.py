"""A shut-off definition on a third host makes `confirm-off` take a domain from its source.

`virsh migrate --live --persistent` once brought the domain from r03-h01, and so left a definition
there. The domain has had a snapshot since. In a drain, its destination loses power at the handover.
The control gives that migration `--undefinesource`.
"""


import re

import libvirt
import subprocess

from ownership_lab import (
    Bug,
    CONTROL,
    LIVE,
    SOURCE,
    attempt,
    drain_held,
    last_error,
    run,
    start_when_settled,
    watch,
    within,
)
from domains import Fleet, TPM, disk
from pathlib import Path

FORMER = "r03-h01"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1), tpms=True)
    lab.gangway("cordon", "r03")
    watch(lab, "db")
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    first = fleet.start(
        FORMER, "db", devices=TPM + disk(image).replace("'raw'", "'qcow2' cache='none'")
    )
    flags = LIVE | libvirt.VIR_MIGRATE_PERSIST_DEST | libvirt.VIR_MIGRATE_UNSAFE
    first.migrateToURI3(
        fleet.uris[SOURCE], {}, flags | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE * CONTROL
    )
    domain = fleet.domain(SOURCE, "db")
    domain.setAutostart(True)
    domain.snapshotCreateXML(
        "<domainsnapshot><name>now</name></domainsnapshot>",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
    )
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "committed") as (drain, destination):
        fleet.cut_power(destination)  # the lab runs `host confirm-off`
    lab.gangway("host", "confirm-off", destination)
    asks = lambda: f"vm settle db --on {SOURCE} --disk" in (
        last_error(lab, domain.UUIDString()) or ""
    )
    advice = within(20, asks)
    attempt(lab, "vm", "list")
    attempt(lab, "events")
    last = f"vda={image.with_suffix('.now')}"
    status, _ = attempt(lab, "vm", "settle", "db", "--on", SOURCE, "--disk", last)
    if advice and status == 0 and start_when_settled(fleet.domain(SOURCE, "db")):
        assert fleet.copy(SOURCE, "db").autostart
        return "db was reported, and `vm settle` made it startable at its source"
    stale = Path(re.search("<source file='(.*?)'", fleet.domain(FORMER, "db").XMLDesc())[1]).name
    raise Bug(
        f"db is down, and the drain's exit status is {drain.poll()}; "
        f"the source has {fleet.copy(SOURCE, 'db') or 'undefined db'}; `vm list` says {advice!r}; "
        f"`vm settle` exits with {status}; the only definition on a live host is the old one on "
        f"{FORMER}, which names {stale} and not db.now"
    )


run(case)

"""`vm list` advises settling a stranded domain on a host that has only an old definition of it.

`virsh migrate --live --persistent` once brought the domain from r03-h01, and so left a definition
there. The domain has had a snapshot since. In a drain, its source loses power in the pause. The
control gives that migration `--undefinesource`.
"""


import re
import shlex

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
    say,
    start_when_settled,
    watch,
)
from domains import Fleet, disk
from harness import wait_for
from pathlib import Path
from virt import move_files

FORMER = "r03-h01"


def written_file(domain):
    return Path(re.search("<source file='(.*?)'", domain.XMLDesc())[1]).name


def case(lab):
    fleet = Fleet(lab, hosts=(1, 2, 1))
    lab.gangway("cordon", "r03")
    watch(lab, "db")
    image = lab.layout.guests / "db.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    first = fleet.start(FORMER, "db", devices=disk(image).replace("'raw'", "'qcow2'"))
    flags = LIVE | libvirt.VIR_MIGRATE_PERSIST_DEST | libvirt.VIR_MIGRATE_UNSAFE
    first.migrateToURI3(
        fleet.uris[SOURCE], {}, flags | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE * CONTROL
    )
    domain = fleet.domain(SOURCE, "db")
    domain.snapshotCreateXML(
        "<domainsnapshot><name>now</name></domainsnapshot>",
        libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_DISK_ONLY
        | libvirt.VIR_DOMAIN_SNAPSHOT_CREATE_NO_METADATA,
    )
    uuid, last = domain.UUIDString(), written_file(domain)
    fleet.wait_until_listed({"db": SOURCE})

    with drain_held(lab, "db", "paused") as (drain, _):
        fleet.cut_power(SOURCE, confirm=False)
    lab.gangway("host", "confirm-off", SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE})
    say("vm list:", text := wait_for(lambda: last_error(lab, uuid)))
    advice = shlex.split(re.search("gangway (vm settle [^`]*)`", text)[1])
    status, _ = attempt(lab, *advice)
    if status != 0:
        return "the advised command was refused, and nothing boots"
    host = advice[advice.index("--on") + 1]
    assert start_when_settled(there := fleet.domain(host, "db"))
    if written_file(there) != last:
        raise Bug(
            f"after the advised command, db runs on {host} on {written_file(there)}, the base of {last}"
        )
    return f"db runs on {host}, on {last}"


run(case)

"""`vm settle` gives a domain to a third host whose copy of its base image has other content.

The overlay is shared, and each host has its own copy of the base. A drain refuses that host. But a verdict
keeps only the needs `storage` and `volume`, and `require_named_parts()` looks at no disk. So the settled
guest reads another image's blocks. In the control the copy is true.
"""

# Open: `vm settle` does not compare a third host's copy of a base image.
# Breaks: H5 B4

import subprocess

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch
from domains import Fleet, disk
from harness import wait_for
from next_boot_lab import boot_sector, name_in_boot_sector
from small import B, image, var_lib
from virt import move_files

BASE = "/var/lib/libvirt/images/base.img"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1), allow=[BASE])
    watch(lab, "db")
    for host in fleet.uris:
        content = boot_sector(B if host == THIRD and not CONTROL else SOURCE)
        image(var_lib(lab, host) / BASE.removeprefix("/var/lib/"), content)
    top = lab.layout.guests / "db.qcow2"
    create = ["qemu-img", "create", "-quf", "qcow2", "-b", BASE, "-F", "raw", top, "1M"]
    subprocess.run(create, check=True)
    uuid = fleet.start(SOURCE, "db", devices=disk(top).replace("'raw'", "'qcow2'")).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    _, said = attempt(lab, "drain", "r01", "--to", "r03", "--dry-run")
    assert CONTROL or "other content" in said
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))

    status, said = attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda={top}")
    if status != 0:
        assert not CONTROL and BASE in said, "refused for another reason"
        return "`vm settle` refuses that host, as a drain does"
    assert starts(domain := fleet.domain(THIRD, "db"))
    if wait_for(lambda: name_in_boot_sector(domain)) != SOURCE:
        raise Bug("`vm settle` exited with 0, and db boots from another base image than its own")
    return "db boots from its own base image"


run(case)

"""`vm settle` gives a domain to a third host that has another block device at the path of its base image.

The overlay is shared, and each host has its own copy of the base. A drain refuses that host. But a device's
need is `optional`, which is_about_files() keeps out of a verdict. So the settled guest reads another
image's blocks. In the control the copy is true.
"""

import subprocess

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch
from domains import Fleet, disk
from harness import wait_for
from next_boot_lab import boot_sector, name_in_boot_sector
from small import B, image, var_lib
from virt import move_files

BASE = "/var/lib/base"


def case(lab):
    fleet, devices = Fleet(lab, hosts=(1, 1, 1)), []
    watch(lab, "db")
    for host in fleet.uris:
        content = boot_sector(B if host == THIRD and not CONTROL else SOURCE)
        file = image(lab.folder / f"{host}.img", content)
        loop = subprocess.check_output(["losetup", "--find", "--show", file], text=True).strip()
        devices.append(open(loop))
        subprocess.run(["losetup", "--detach", loop], check=True)  # it goes once it is closed
        (var_lib(lab, host) / "base").symlink_to(loop)
    fleet.configure(list(fleet.uris), "guests", allow=[BASE, str(lab.layout.guests)])
    top = lab.layout.guests / "db.qcow2"
    create = ["qemu-img", "create", "-quf", "qcow2", "-b", BASE, "-F", "raw", top, "1M"]
    subprocess.run(create, check=True)
    uuid = fleet.start(SOURCE, "db", devices=disk(top).replace("'raw'", "'qcow2'")).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    dry_run = lambda: attempt(lab, "drain", "r01", "--to", "r03", "--dry-run")[1]
    wait_for(lambda: CONTROL or "other content" in dry_run(), 10)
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

"""`vm settle` gives a domain to a third host whose copy of a large base image differs outside its sample.

In the control the copy is true.
"""

import subprocess

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch
from domains import Fleet, disk
from harness import wait_for
from next_boot_lab import boot_sector
from small import image, var_lib
from virt import move_files

BASE = "/var/lib/libvirt/images/base.img"


def case(lab):
    fleet = Fleet(lab, hosts=(1, 1, 1), allow=[BASE])
    watch(lab, "db")
    for host in fleet.uris:
        content = bytearray(boot_sector(SOURCE).ljust(16 << 20, b"\0"))
        content[4 << 20] = host == THIRD and not CONTROL
        image(var_lib(lab, host) / BASE.removeprefix("/var/lib/")).write_bytes(content)
    top = lab.layout.guests / "db.qcow2"
    create = ["qemu-img", "create", "-quf", "qcow2", "-b", BASE, "-F", "raw", top, "1M"]
    subprocess.run(create, check=True)
    uuid = fleet.start(SOURCE, "db", devices=disk(top).replace("'raw'", "'qcow2'")).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))

    status, said = attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda={top}")
    if status != 0:
        assert not CONTROL and "other content" in said, "refused for another reason"
        return "`vm settle` refuses that host, as a drain does"
    if not CONTROL:
        raise Bug("`vm settle` exited with 0, although that host's base image has another byte")
    assert starts(fleet.domain(THIRD, "db"))
    return "db starts on a true copy"


run(case)

"""The `vm settle` that Gangway itself prints succeeds, and the guest gets its qcow2 image as a raw disk.

A third host has an older definition, from before the image was converted to qcow2 under its name. The
saved definition says qcow2. But `name_disks()` takes only the path from it, and `set_disks()` keeps the
older format for an equal path. The guest's first write would destroy the image's tables. In the control
the converted image has another name.
"""

# Open: `vm settle` keeps an older definition's format for a disk that has been converted.
# Breaks: B4 K3

import re
import shlex
import subprocess

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch, within
from domains import Fleet, disk
from harness import wait_for
from next_boot_lab import boot_sector, name_in_boot_sector
from small import image
from virt import move_files


def case(lab):
    fleet, folder = Fleet(lab, hosts=(1, 1, 1)), lab.layout.guests
    raw = image(folder / "db.img", boot_sector(SOURCE))
    older = fleet.start(THIRD, "db", devices=disk(raw))
    older.destroy()
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", raw, file := folder / "new"], check=True)
    if not CONTROL:
        file = file.rename(raw)
    watch(lab, "db")
    device = disk(file).replace("'raw'", "'qcow2'")
    domain = fleet.start(SOURCE, "db", f"<uuid>{older.UUIDString()}</uuid>", device)
    wait_for(lambda: name_in_boot_sector(domain) and lab.vms().get("db", {}).get("host") == SOURCE)
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, older.UUIDString()))

    _, advice = attempt(lab, "vm", "settle", "db", "--on", THIRD)
    status, said = attempt(lab, *shlex.split(re.search("`gangway (vm settle .*?)`", advice)[1]))
    if status != 0:
        assert "format" in said, "refused for another reason"
        return "`vm settle` asks for the format"
    assert starts(older)
    if not within(10, lambda: name_in_boot_sector(older)):
        assert "type='raw'" in older.XMLDesc()
        raise Bug("the advised `vm settle` exited with 0, and db has its qcow2 image as a raw disk")
    return "db boots from its disk"


run(case)

"""`vm settle --disk` names the right path, and the guest boots from a stale file on a third host's own disk.

That host once had the domain on local storage, and still has the definition and the file. The other hosts
have shared storage at that path. `check_storage()` takes any definition for the administrator's word that
the storage is the same. In the control the old definition is gone, and `vm settle` refuses.
"""

# Open: `vm settle` does not compare the storage of a host that has an older definition.
# Breaks: H5 B4

from faults_lab import Bug, CONTROL, SOURCE, THIRD, attempt, drain_held, last_error, run, starts
from faults_lab import watch
from domains import Fleet, disk
from harness import wait_for
from next_boot_lab import boot_sector, name_in_boot_sector
from small import B, image, var_lib
from virt import move_files

FILE = "/var/lib/vms/db.img"


def case(lab):
    shared = lab.layout.guests / "vms"
    fleet = Fleet(lab, hosts=(1, 1, 1), allow=["/var/lib/vms"])
    image(var_lib(lab, THIRD) / "vms/db.img", boot_sector(B))
    image(shared / "db.img", boot_sector(SOURCE))
    for host in SOURCE, B:
        (var_lib(lab, host) / "vms").symlink_to(shared)  # in place of a mount
    older = fleet.start(THIRD, "db", devices=disk(FILE))
    older.destroy()
    uuid = older.UUIDString()
    if CONTROL:
        older.undefine()
    watch(lab, "db")
    fleet.start(SOURCE, "db", f"<uuid>{uuid}</uuid>", disk(FILE))
    wait_for(lambda: lab.vms().get("db", {}).get("host") == SOURCE)
    with drain_held(lab, "db", "paused", "--to", "r02") as (drain, _):
        fleet.cut_power(SOURCE)
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {SOURCE} and last_error(lab, uuid))

    status, said = attempt(lab, "vm", "settle", "db", "--on", THIRD, "--disk", f"vda={FILE}")
    if status != 0:
        assert "/var/lib/vms" in said, "refused for another reason"
        return "`vm settle` refuses a host with other storage"
    assert starts(domain := fleet.domain(THIRD, "db"))
    if wait_for(lambda: name_in_boot_sector(domain)) != SOURCE:
        raise Bug("`vm settle` exited with 0, and db boots from a stale copy of its disk")
    return "db boots from its own disk"


run(case)

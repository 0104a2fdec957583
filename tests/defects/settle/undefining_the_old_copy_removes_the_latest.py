"""An administrator undefines the outdated one of two definitions, and Gangway undefines the other.

The domain was returned to its source, and waits for its disks to be named. Its destination is back,
and `vm list` says that this has the latest definition. A source without a definition ends its wait,
and the destination takes that for the winner's report. The control runs no `virsh undefine`.
"""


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
    (image := lab.layout.guests / "db.img").write_bytes(bytes(1 << 20))
    uuid = fleet.start(SOURCE, "db", devices=disk(image)).UUIDString()
    fleet.wait_until_listed({"db": SOURCE})
    with drain_held(lab, "db", "resumed") as (_, destination):
        fleet.cut_power(destination)
    said = lambda: last_error(lab, uuid) or ""
    wait_for(lambda: "may be out of date" in said())
    boot(fleet, destination)
    wait_for(lambda: f"`gangway vm settle db --on {destination}`" in said())

    if not CONTROL:
        fleet.domain(SOURCE, "db").undefine()
    within(10, lambda: not move_files(lab))
    status, _ = attempt(lab, "vm", "settle", "db", "--on", destination)
    wait_for(lambda: not move_files(lab))
    if not fleet.copies("db"):
        attempt(lab, "events")
        raise Bug(f"no host has db, and the advised `vm settle` exits with {status}")
    return f"db is on {list(fleet.copies('db'))}"


run(case)

"""Both ends lose power in a move, and the source returns with an empty disk. The destination's
is sound, and has the domain. Gangway undefines it there.

The source, to which the domain was returned, finds no move file and reports that it has settled,
although it has no definition. In the control the source keeps its disk.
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
    fault = "power-loss" if CONTROL else "wipe"
    with drain_held(lab, "db", "resumed") as (_, destination):
        fleet.cut_power(SOURCE, fault, confirm=False)
        fleet.cut_power(destination)
    wait_for(lambda: any(event["kind"] == "returned" for event in lab.events("db")))
    if not CONTROL:  # the lab wipes only Gangway's data
        settings = lab.layout.host(SOURCE).libvirt / "etc"
        for file in [*settings.rglob("db.xml"), *settings.rglob(uuid)]:
            file.unlink()
        assert move_files(lab) == {destination}
    lab.command("undo", fault, SOURCE)
    fleet.wait_for_libvirtd(SOURCE)
    fleet.wait_until_live([SOURCE])
    within(5, lambda: "may be out of date" in (last_error(lab, uuid) or ""))
    boot(fleet, destination)
    fleet.wait_until_live()
    within(8, lambda: not move_files(lab))

    status, _ = attempt(lab, "vm", "settle", "db", "--on", destination)
    if not fleet.copies("db"):
        attempt(lab, "events")
        raise Bug(f"no host has db, and `vm settle` exits with {status}")
    return f"db is on {list(fleet.copies('db'))}"


run(case)

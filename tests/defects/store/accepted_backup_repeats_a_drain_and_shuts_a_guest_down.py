"""`store accept` sets going again a drain that had long ended, and that shuts a running guest down.

The backup is from the middle of a drain. That drain ended, and its rack is in service again. The
operator follows docs/store.md. With `control`, the backup is from just after that drain.
"""

# Slow: it takes about a minute, and restored_store_test.cc has the same case.


from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, within
from domains import Fleet
from harness import wait_for
from domains import disk
from test_shutdowns import OBEDIENT, monitor

HOST = "r01-h01"


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    lab.layout.guests.mkdir(exist_ok=True)
    (file := lab.layout.guests / "cache").write_bytes(bytes(1 << 20))
    unsafe = disk(file).replace("type='raw'", "type='raw' cache='unsafe'")
    domain = fleet.start(HOST, "cache", devices=unsafe)  # so it cannot move
    fleet.start(HOST, "web")
    homes = {"cache": HOST, "web": HOST}
    fleet.wait_until_listed(homes)
    lab.gangway("vm", "label", "cache", "--group", "spare")
    lab.gangway("group", "set", "spare", "--shut-down")

    # Last night's maintenance. The guest takes its time to shut down.
    drain = lab.start_drain("r01")
    wait_for(lambda: any(event["kind"] == "shutdown" for event in lab.events("cache")))
    backup = site.backup()
    domain.destroy()
    assert drain.wait(60) == 0
    if IS_CONTROL:
        backup = site.backup("later.db")
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    file.write_bytes(OBEDIENT.ljust(1 << 20, b"\0"))  # from now on it heeds its power button
    domain.create()
    wait_for(lambda: "0x0100" in monitor(domain, "i /h 0x602"))
    fleet.wait_until_listed(homes)
    await_marks_of(lab, fleet.uris)

    site.restore(backup)
    wait_for(lambda: site.disputing() == set(fleet.uris), 60)
    site.show("vm", "list")
    accepted = site.show("store", "accept", site.status()["store_id"])
    if accepted.returncode != 0 and "drain" in accepted.stderr:
        return "`store accept` refuses, and names the open drain"
    assert accepted.returncode == 0
    fleet.wait_until_live()
    if within(25, lambda: not domain.isActive()):
        site.show("events")
        raise Bug(
            "nobody asked for a drain, but seconds after `store accept` the running guest cache was "
            f"shut down, and web was moved to {list(fleet.copies('web'))}"
        )
    return "both guests run on where they were"


run(case)

"""After a restore by the manual, a rack is called safe although a silent host runs a guest in it.

That host was put into another rack after the backup, and kept its name. The hosts' marks have a digest
of the names of the lost store's hosts, but not of their racks. So there is no `OTHER HOSTS`, and the
drain does not ask that host. With `control`, the backup is taken after the change of rack.
"""

# Slow: it takes about a minute.

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run
from domains import Fleet
from harness import execute, wait_for

MOVED = "r02-h03"


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 3)), Site(lab)
    fleet.start("r01-h01", "web")
    fleet.wait_until_listed({"web": "r01-h01"})
    backup = site.backup()

    lab.command("strike", "kill", MOVED)
    name, config = f"{MOVED}={lab.hosts()[MOVED]['address']}", lab.layout.host(MOVED).config
    role = "--role", "host", "--rack", "r01"
    execute("gangway", "certs", "issue", lab.layout.certificates, *role, name)
    config.write_text(config.read_text().replace('rack = "r02"', 'rack = "r01"'))
    lab.command("undo", "kill")
    hosts = lambda: {each["name"]: each for each in site.status().get("hosts", [])}
    wait_for(lambda: hosts()[MOVED]["rack"] == "r01" and hosts()[MOVED]["live"])
    fleet.start(MOVED, "db")
    fleet.wait_until_listed({"web": "r01-h01", "db": MOVED})
    if IS_CONTROL:
        backup = site.backup("later.db")
    await_marks_of(lab, fleet.uris)

    lab.command("strike", "kill", MOVED)
    site.restore(backup)
    others = set(fleet.uris) - {MOVED}
    wait_for(lambda: site.disputing() == others)
    site.accept()
    fleet.wait_until_live(others)
    site.show("status")
    drain = site.show("drain", "r01", "--max-pause", "60s", timeout=30)
    assert fleet.copy(MOVED, "db").state == "running"
    if drain.returncode == 0:
        raise Bug(f"r01 is called safe to switch off, while {MOVED} runs db in it")
    return "r01 is not called safe"


run(case)

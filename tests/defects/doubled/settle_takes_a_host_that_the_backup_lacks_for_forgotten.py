"""After a restore, `vm settle` frees a domain at its source while it runs at its silent destination.

That destination joined after the backup. The store is lost just after the handover. The guest is then
paused at its source, and is listed nowhere else, so the manual says to name the source. `vm settle`
must refuse while a silent host may run the domain. But it takes an end that the store does not know
for one that has been forgotten, even while `status` says `OTHER HOSTS`. It advises `virsh start`, and
the guest runs twice. With `control`, the backup has that host.
"""

# Slow: it takes about a minute.

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, start_probed
from domains import Fleet
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held

NEW = "r03-h01"


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 2, 1)), Site(lab)
    start_probed(fleet, SOURCE, "db")
    lab.command("strike", "kill", NEW)
    wait_for(lambda: site.gangway("host", "forget", NEW, "--has-left").returncode == 0)
    backup = site.backup()
    lab.command("undo", "kill")
    fleet.wait_until_live()
    if IS_CONTROL:
        backup = site.backup("later.db")
    await_marks_of(lab, fleet.uris)

    with drain_held(lab, "db", "resumed", "--to", "r03") as (drain, _, _):
        lab.command("strike", "partition", "r03")
        drain.kill()
    for host in CONTROLS:
        site.stop(host)
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    wait_for(lambda: states() == {SOURCE: "paused", NEW: "running"})

    site.restore(backup)
    others = set(fleet.uris) - {NEW}
    wait_for(lambda: site.disputing() == others)
    site.accept()
    fleet.wait_until_live(others)
    wait_for(lambda: "vm settle db" in site.gangway("vm", "list").stdout)
    site.show("status")
    site.show("vm", "list")
    if site.show("vm", "settle", "db", "--on", SOURCE, "--discard").returncode != 0:
        return "`vm settle` refuses"
    fleet.domain(SOURCE, "db").create()
    raise Bug(f"`vm settle` had no doubt, and db runs twice: {states()}")


run(case)

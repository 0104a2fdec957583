"""After a restore, `vm settle` ends the only copy of a guest, although it knows that the other never ran.

The store is lost in the pause. `vm list` then says to name "the host that is to keep it", and the
source's rack is to be emptied. `vm settle` on the destination succeeds with no warning: the source ends
the paused guest, and the domain is shut off. The destination has reported `never_ran`, so the command
could refuse, as it does for a guest that runs. With `control`, the source is named, as docs/store.md says.
"""

# Slow: it takes about 30 s.

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, start_probed, within
from acceptance import accept_until_followed
from domains import Fleet
from gangway_lab import processes
from test_domain_arrivals import SOURCE, drain_held
from virt import qemu_processes


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db")
    backup = site.backup()
    with drain_held(lab, "db", "paused") as (drain, _, destination):
        processes.kill([pid for host in CONTROLS for pid in site.pids(host, is_store=True)])
        drain.kill()

    site.restore(backup)
    accept_until_followed(site, fleet.uris)
    fleet.wait_until_live()
    fleet.wait_until_listed({"db": SOURCE})
    assert fleet.copy(SOURCE, "db").state == "paused"
    site.show("vm", "list")
    site.show("vm", "settle", "db", "--on", SOURCE if IS_CONTROL else destination)
    if within(5, lambda: not qemu_processes(lab, "db")):
        raise Bug(f"db never ran on {destination}, and its only copy has been ended")
    return "the guest lives"


run(case)

"""After a restore, `vm settle` ends a suspended guest on the very host that it is given.

The store is lost just after the handover, and the destination's daemon restarts before it has removed
its note of the hold. Without a verdict it never removes that, although the guest runs. Its owner later
suspends it. Gangway then takes the real guest for a copy that the move has paused, and ends it.
With `control`, the daemon restarts a moment later, once that note is gone.
"""

# Slow: it takes about 40 s.

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, start_probed, within
from acceptance import accept_until_followed
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from virt import is_held_on


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db")
    backup = site.backup()
    with drain_held(lab, "db", "resumed") as (drain, guest, destination):
        processes.kill([pid for host in CONTROLS for pid in site.pids(host, is_store=True)])
        drain.kill()
        if not IS_CONTROL:
            lab.command("strike", "kill", destination)
    wait_for(lambda: fleet.copy(destination, "db").state == "running")
    if IS_CONTROL:
        wait_for(lambda: not is_held_on(lab, destination))
        lab.command("strike", "kill", destination)
    lab.command("undo", "kill")

    site.restore(backup)
    accept_until_followed(site, fleet.uris)
    fleet.wait_until_live()
    fleet.wait_until_listed({"db": destination})
    fleet.domain(destination, "db").suspend()
    wait_for(lambda: lab.vms()["db"]["state"] != "running")
    site.show("vm", "list")
    site.show("vm", "settle", "db", "--on", destination)
    if within(5, lambda: not processes.is_alive(guest)):
        raise Bug(f"db had run on {destination}, and was settled there. That has ended it")
    return f"db is {fleet.copy(destination, 'db').state} on {destination}"


run(case)

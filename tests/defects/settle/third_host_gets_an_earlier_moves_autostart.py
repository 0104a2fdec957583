"""After a restore, `vm settle` on a third host gives a domain the autostart of an earlier move.

The domain has got autostart since its last move before the backup. The store and the destination are lost
in the pause of its next move. `require_same_as_saved()` compares only the XML with the source's, so the
backup's record passes, and the source undefines its own. With `control`, the backup is from the pause.
"""

# Slow: it takes about 40 s.

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, start_probed
from acceptance import accept_until_followed
from common import confirm_off
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from virt import has_loaded, holders


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 2)), Site(lab)
    start_probed(fleet, SOURCE, "db")
    fleet.drain("r01")
    lab.gangway("uncordon", "r01", "--return", "--max-pause", "60s")
    backup = site.backup()
    fleet.domain(SOURCE, "db").setAutostart(True)
    with drain_held(lab, "db", "paused") as (drain, arriving, destination):
        if IS_CONTROL:
            backup = site.backup("later.db")
        processes.kill([pid for host in CONTROLS for pid in site.pids(host, is_store=True)])
        drain.kill()
    wait_for(lambda: has_loaded(arriving) and holders(lab))
    fleet.cut_power(destination, confirm=False)
    del fleet.uris[destination]

    site.restore(backup)
    accept_until_followed(site, fleet.uris)
    fleet.wait_until_live()
    confirm_off(lab, destination)
    wait_for(lambda: "vm settle db" in site.gangway("vm", "list").stdout)
    (third,) = set(fleet.uris) - {SOURCE}
    if site.show("vm", "settle", "db", "--on", third, "--discard").returncode:
        assert not IS_CONTROL
        return "`vm settle` refuses that host"
    wait_for(lambda: fleet.copy(SOURCE, "db") is None)
    if not fleet.copy(third, "db").autostart:
        raise Bug(f"db has lost its autostart on {third}, and {SOURCE} has undefined it")
    return "db has its autostart"


run(case)

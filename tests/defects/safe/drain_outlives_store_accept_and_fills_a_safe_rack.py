"""`store accept` sets a drain going, which at once fills a rack that was called safe to switch off.

r02 is drained after the backup. A drain of r01 is ordered while the store is down, and its client
waits until the restored store takes it. `store accept --help` and the changelog say that every open
drain is cancelled, and the manual has the cordons checked only afterwards. But is_newly_ordered()
spares this one. With `control`, no drain is ordered until r02 has been cordoned again.
"""

# Slow: it takes about 30 s.

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, within
from acceptance import accept_until_followed
from domains import Fleet
from harness import wait_for


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    fleet.start("r01-h01", "db")
    fleet.wait_until_listed({"db": "r01-h01"})
    backup = site.backup()
    assert "Safe to switch off" in fleet.drain("r02")
    await_marks_of(lab, fleet.uris)

    site.restore(backup, meanwhile=lambda: IS_CONTROL or lab.start_drain("r01"))
    wait_for(lambda: IS_CONTROL or site.status().get("open_drains"))
    accept_until_followed(site, fleet.uris)
    runs_in_r02 = lambda: fleet.running().get("db", "").startswith("r02")
    if within(15, runs_in_r02):
        raise Bug("db runs in r02 seconds after `store accept`, and nobody has uncordoned that")
    lab.gangway("cordon", "r02")
    site.show("drain", "r01", timeout=15)
    assert not runs_in_r02()
    return "db stays out of r02"


run(case)

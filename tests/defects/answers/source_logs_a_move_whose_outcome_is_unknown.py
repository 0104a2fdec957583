"""The store is restored while a move waits for its handover. Its source logs "moved to", although the store
does not know the move, and the guest has not left.
"""

# Slow: it restores the store.

from restore_lab import Bug, CONTROLS, Site, await_marks_of, run, start_probed
from domains import Fleet
from faults_lab import SOURCE, drain_held, runs_on
from harness import wait_for


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 1)), Site(lab)
    start_probed(fleet, SOURCE, "db")
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    with drain_held(lab, "db", "paused") as (drain, end):
        for host in CONTROLS:
            site.stop(host)
    drain.kill()
    site.restore(backup)
    wait_for(lambda: site.disputing() >= set(fleet.uris))
    site.accept()
    wait_for(lambda: any(words in fleet.log(SOURCE) for words in ("moved to", "its move ended")))
    assert end not in runs_on(fleet, "db")
    if "moved to" in fleet.log(SOURCE):
        raise Bug(f"the source logs that db has moved, and it is {fleet.copies('db')}")
    return "the source logs that the outcome is unknown"


run(case)

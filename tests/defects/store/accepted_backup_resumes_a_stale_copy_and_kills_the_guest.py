"""After `store accept`, a source resumes its old copy of a domain, and the real guest is destroyed.

The store is lost just after a handover, and its backup has that move as open. The racks cannot reach
the restored store for its first 15 s, so the coordinator aborts that move. `store accept` keeps this
invented outcome. With `control`, the racks reach the restored store at once.
"""

# Slow: it takes about a minute, and restored_store_test.cc has the same case.


from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, run, say, start_probed, within
from domains import Fleet
from gangway_lab import processes
from gangway_lab.breakpoints import Breakpoints
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    resumed = Breakpoints(lab.layout)
    resumed.set("db", "resumed", None)
    with drain_held(lab, "db", "paused") as (_, guest, destination):
        backup = site.backup()
        for number in range(20):  # so that every host can tell the backup from the real store
            site.gangway("group", "set", f"group-{number}", "--separate-hosts")
    wait_for(lambda: resumed.caught_on("db", "resumed"))
    for host in CONTROLS:
        site.stop(host)
    resumed.release("db", "resumed", None)
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    wait_for(lambda: states() == {SOURCE: "paused", destination: "running"})
    say(f"the store is lost, and db is handed over: {states()}")

    wait_for(lambda: "no answer in time" in fleet.log(destination))
    for rack in () if IS_CONTROL else ("r01", "r02"):
        lab.command("strike", "partition", rack)
    site.restore(backup)
    wait_for(lambda: site.healthy() == set(CONTROLS))
    aborts = lambda: sum(each["moves"]["aborted"] for each in site.ask("drains", "list") or [])
    say("aborts that the restored store has decided by itself:", within(20, aborts) or 0)
    lab.command("undo", "partition")
    wait_for(lambda: site.disputing() == set(fleet.uris))
    assert states() == {SOURCE: "paused", destination: "running"}
    site.gangway("drains", "pause")  # so that the drain does not move the old copy on
    site.accept()

    runs = lambda: [(each["event"], each["host"]) for each in lab.log("db")]
    is_harmed = lambda: runs()[-1] != ("resume", destination) or not processes.is_alive(guest)
    if within(20, is_harmed):
        within(10, lambda: states() == {SOURCE: "running"})
        site.show("events")
        raise Bug(
            f"db had run on {destination}, and nobody ran `vm settle`. Now libvirt has {states()}. "
            f"The guest's own log: {runs()}"
        )
    site.show("vm", "list")
    return f"db runs on at {destination}"


run(case)

"""A domain runs twice, although `vm settle` gave it to another host and two hosts dispute the store.

Its source lost power in a move. A backup was taken, and the domain was then settled at the other end
and started there. The backup is restored, and nobody accepts it. Then the source comes back.
With `control`, the backup is from after `vm settle`.
"""

# Slow: it takes about a minute, and service_test.cc has the same case.


from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, say, start_probed, within
from domains import Fleet
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from test_domain_unsettled import start_when_settled


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    with drain_held(lab, "db", "paused") as (drain, _, other):
        fleet.cut_power(SOURCE)
    wait_for(lambda: f"vm settle db --on {other}" in lab.vms().get("db", {}).get("last_error", ""))
    site.gangway("drains", "cancel")
    drain.wait(120)
    wait_for(lambda: not fleet.connection(other).listAllDomains())
    backup = site.backup()
    wait_for(lambda: site.show("vm", "settle", "db", "--on", other).returncode == 0, 30)
    start_when_settled(fleet.domain(other, "db"))
    if IS_CONTROL:
        backup = site.backup("later.db")
    await_marks_of(lab, ["r02-h01", "r02-h02"])

    site.restore(backup)
    wait_for(lambda: len(site.disputing()) == 2, 60)
    lab.command("undo", "power-loss")
    fleet.wait_for_libvirtd(SOURCE)
    running = lambda: [h for h, copy in fleet.copies("db").items() if copy.state == "running"]
    is_doubled = within(25, lambda: len(running()) == 2)
    site.show("status")
    assert len(site.disputing()) >= 2
    if is_doubled:
        say(*[line for line in fleet.log(SOURCE).splitlines() if "starting it" in line])
        raise Bug(f"while two hosts dispute the store, gangwayd started db. It runs on {running()}")
    assert running() == [other]
    return f"db runs only on {other}"


run(case)

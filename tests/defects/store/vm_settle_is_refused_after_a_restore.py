"""The store is lost after a handover, and a backup is accepted. The manual's `vm settle` is refused.

Gangway takes the source's paused copy for a running guest. It says RUNS TWICE, lists the guest on its
source, and advises `virsh destroy`. With `control`, the source's daemon is restarted after the restore.
"""


from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, start_probed, within
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from virt import move_files
from test_domain_arrivals import SOURCE, drain_held


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    with drain_held(lab, "db", "resumed") as (drain, guest, destination):
        for host in CONTROLS:
            site.stop(host)
    drain.kill()
    site.restore(backup)
    wait_for(lambda: site.disputing() == set(fleet.uris))
    site.accept()
    if IS_CONTROL:
        fleet.restart([SOURCE])
    fleet.wait_until_live()
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    assert states() == {SOURCE: "paused", destination: "running"}

    is_called_doubled = within(15, lambda: site.status().get("doubled_guests"))
    site.show("vm", "list")
    settle = "vm", "settle", "db", "--on", destination
    if not within(30, lambda: site.gangway(*settle).returncode == 0):
        site.show("vm", "settle", "db", "--on", SOURCE)
        site.show("vm", "move", "db", "--to", "r01", timeout=20)
        raise Bug(
            f"libvirt has {states()}, but `{' '.join(settle)}` says: {site.gangway(*settle).stderr.strip()}"
        )
    if is_called_doubled:
        raise Bug("`status` said RUNS TWICE of a guest that ran once")
    wait_for(lambda: states() == {destination: "running"} and not move_files(lab), 30)
    assert processes.is_alive(guest)
    return f"db is settled, and runs on at {destination}"


run(case)

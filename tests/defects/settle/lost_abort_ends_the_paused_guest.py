"""After a restore, `vm settle` ends a paused guest whose move only the lost store had as aborted.

The source is cut off in the pause. The move is aborted, and the destination tidies up. The backup is
from before the move, so no host can show that the guest never left. The manual says to name the source.
With `control`, the backup is taken after the abort.
"""

# Slow: it restores the store.

import re
import signal

from restore_lab import Bug, IS_CONTROL, Site, run, start_probed
from acceptance import accept_until_followed
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, boots, drain_held
from virt import Copy, holders, is_held_on, move_files, qemu_processes


def case(lab):
    fleet, site = Fleet(lab, hosts=(2, 2)), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    (guest,) = qemu_processes(lab, "db")
    backup = site.backup()
    with drain_held(lab, "db", "paused") as (drain, arriving, destination):
        processes.send([arriving], signal.SIGSTOP)  # so that the partition begins in the pause
    wait_for(lambda: is_held_on(lab, SOURCE) and holders(lab))
    lab.command("strike", "partition", "r01")
    drain.kill()
    wait_for(lambda: site.ask("drains", "list")[0]["moves"]["aborted"])
    processes.send([arriving], signal.SIGCONT)
    wait_for(lambda: move_files(lab) == {SOURCE} and list(fleet.copies("db")) == [SOURCE])
    site.gangway("drains", "pause")

    site.restore(site.backup("later.db") if IS_CONTROL else backup)
    wait_for(site.disputing)
    lab.command("undo", "partition")
    accept_until_followed(site, fleet.uris)
    wait_for(lambda: site.accept() if site.disputing() else "vm settle" in str(lab.vms()))
    assert fleet.copy(SOURCE, "db").state == "paused"

    settle = "vm", "settle", "db", "--on", SOURCE
    done = site.show(*settle)
    if not processes.is_alive(guest):
        raise Bug("db never left its source, and `vm settle` has ended it there")
    if not IS_CONTROL:
        assert re.search('says "(.*)"', done.stderr)[1] in fleet.log(destination)
        assert site.show(*settle, "--resume").returncode == 0
    assert fleet.wait_until_at_rest("db", Copy("running", True, True)) == SOURCE
    assert processes.is_alive(guest) and boots(lab, "db") == 1
    return f"db runs on at {SOURCE}"


run(case)

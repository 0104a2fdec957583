"""After a restore by the manual, `vm settle` ends a paused guest whose move the backup has as aborted.

The source is cut off in the pause. The move is aborted, and the destination tidies up. The backup is
taken after that, so it lacks no decision. `store accept` drops the abort, since the source has not
settled it. The manual then says to name the source. Settlement::holds_only_copy() needs the
destination's move file, which is gone. So the source ends the only copy of a guest that never left it.
With `control`, the store is not restored, and the source resumes the guest by itself.
"""

# Slow: it takes about a minute.

import signal

from restore_lab import Bug, IS_CONTROL, Site, run, say, start_probed, within
from domains import Fleet
from gangway_lab import processes
from harness import wait_for
from test_domain_arrivals import SOURCE, drain_held
from virt import holders, is_held_on, move_files, qemu_processes


def case(lab):
    fleet, site = Fleet(lab, hosts=(2, 2)), Site(lab)
    start_probed(fleet, SOURCE, "db", autostart=True)
    (guest,) = qemu_processes(lab, "db")
    states = lambda: {host: copy.state for host, copy in fleet.copies("db").items()}
    with drain_held(lab, "db", "paused") as (drain, arriving, _):
        processes.send([arriving], signal.SIGSTOP)  # so that the partition begins in the pause
    wait_for(lambda: is_held_on(lab, SOURCE) and holders(lab))
    lab.command("strike", "partition", "r01")
    drain.kill()
    wait_for(lambda: site.ask("drains", "list")[0]["moves"]["aborted"])
    processes.send([arriving], signal.SIGCONT)
    wait_for(lambda: move_files(lab) == {SOURCE} and states() == {SOURCE: "paused"})
    site.gangway("drains", "pause")
    say("the move is aborted, and its destination has tidied up")

    if not IS_CONTROL:
        site.restore(site.backup())
        wait_for(site.disputing)
    lab.command("undo", "partition")

    def all_follow():
        if (status := site.status()).get("disputes"):
            return site.accept()
        return status and all(host["live"] for host in status["hosts"])

    wait_for(all_follow)
    runs_on = lambda: states() == {SOURCE: "running"} and processes.is_alive(guest)
    if not within(8, runs_on):
        assert states() == {SOURCE: "paused"}
        site.show("vm", "list")
        site.show("vm", "settle", "db", "--on", SOURCE)
    if within(8, runs_on):
        return f"db runs on at {SOURCE}"
    ran_on = {each["host"] for each in lab.log("db")}
    raise Bug(f"db has only ever run on {ran_on}, and its move was aborted. Now it is {states()}")


run(case)

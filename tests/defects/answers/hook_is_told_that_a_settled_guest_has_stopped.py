"""After a restore and `vm settle`, the source's `after_move` is told "stopped" of a guest that runs.

The source's daemon dies at the handover, and the move commits. A backup of the store is restored, the
daemon returns, and `vm settle --all` gives the domain to the host that runs it. `awarded()` marks each
award as shut off, so the guest's only hook gets no GANGWAY_HOST. A hook that keeps a route withdraws it.
In the control the store is not restored.
"""

# Open: `after_move` is told that a guest has stopped if `vm settle` has left it running.
# Breaks: H7
# Slow: it restores the store.

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, start_probed
from domains import Fleet
from faults_lab import SOURCE, drain_held, runs_on
from harness import wait_for
from virt import move_files


def case(lab):
    fleet, site, log = Fleet(lab), Site(lab), lab.folder / "hooks.log"
    note = f'echo "$GANGWAY_OUTCOME:$GANGWAY_HOST" >> {log}'
    fleet.configure([SOURCE], "hooks", after_move=["/bin/sh", "-c", note])
    start_probed(fleet, SOURCE, "db")
    backup = site.backup()
    with drain_held(lab, "db", "resumed") as (drain, keeper):
        lab.command("strike", "kill", SOURCE)
    wait_for(lambda: move_files(lab) == {SOURCE}, 60)
    drain.kill()
    if not IS_CONTROL:
        await_marks_of(lab, [keeper])
        site.restore(backup)
        wait_for(site.disputing, 60)
        site.accept()
    lab.command("undo", "kill", SOURCE)
    if not IS_CONTROL:
        wait_for(lambda: site.accept() if site.disputing() else "vm settle" in str(lab.vms()), 60)
        fleet.wait_until_live()
        assert site.show("vm", "settle", "--all").returncode == 0
    wait_for(lambda: not move_files(lab))
    assert runs_on(fleet, "db") == [keeper]
    if (told := log.read_text().split())[-1] != f"moved:{keeper}":
        raise Bug(f"db runs on {keeper}, and its hook was told {told}")
    return f"its hook was told {told}"


run(case)

"""After a restore, `vm settle` gives a domain to a third host that has an older definition and TPM.

The store does not know the move, and both of its ends answer. In the control the domain has no TPM.
"""

# Slow: it restores the store.

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run
from domains import Fleet, TPM
from faults_lab import SOURCE, THIRD, drain_held, watch
from harness import wait_for
from virt import move_files


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 1, 1), tpms=True), Site(lab)
    devices = "" if IS_CONTROL else TPM
    older = fleet.start(THIRD, "db", devices=devices)
    older.destroy()
    watch(lab, "db")
    fleet.start(SOURCE, "db", f"<uuid>{older.UUIDString()}</uuid>", devices)
    wait_for(lambda: lab.vms().get("db", {}).get("host") == SOURCE)
    backup = site.backup()
    with drain_held(lab, "db", "resumed", "--to", "r02") as (drain, last):
        lab.command("strike", "kill", SOURCE)
    wait_for(lambda: move_files(lab) == {SOURCE}, 60)
    drain.kill()
    domain = fleet.domain(last, "db")
    domain.destroy()
    domain.undefine()
    await_marks_of(lab, [last])
    site.restore(backup)
    wait_for(site.disputing, 60)
    site.accept()
    lab.command("undo", "kill", SOURCE)
    wait_for(lambda: site.accept() if site.disputing() else "vm settle" in str(lab.vms()), 60)
    fleet.wait_until_live()

    done = site.show("vm", "settle", "db", "--on", THIRD, "--discard")
    if done.returncode != 0:
        assert not IS_CONTROL and "may be older" in done.stderr, "refused for another reason"
        return "`vm settle` refuses an older TPM"
    if not IS_CONTROL:
        raise Bug("db is settled, with the TPM that it had before its last run")
    return "db is settled"


run(case)

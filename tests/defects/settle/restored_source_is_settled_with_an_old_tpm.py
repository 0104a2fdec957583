"""After a restore, `vm settle` gives a domain to its source, whose TPM is from before the guest ran at its
destination. The source's daemon had died at the handover. In the control the domain has no TPM.
"""

# Slow: it restores the store.

from restore_lab import Bug, IS_CONTROL, Site, await_marks_of, run, start_probed
from domains import Fleet, TPM
from faults_lab import SOURCE, drain_held
from harness import wait_for
from virt import move_files


def case(lab):
    fleet, site = Fleet(lab, hosts=(1, 1), tpms=True), Site(lab)
    start_probed(fleet, SOURCE, "db", devices="" if IS_CONTROL else TPM)
    backup = site.backup()
    with drain_held(lab, "db", "resumed") as (drain, last):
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

    done = site.show("vm", "settle", "db", "--on", SOURCE, "--discard")
    if done.returncode == 0:
        if IS_CONTROL:
            return "db is settled"
        raise Bug("db is settled, with the TPM that it had before its last run")
    assert not IS_CONTROL and "may be older" in done.stderr, "refused for another reason"
    assert (
        site.show("vm", "settle", "db", "--on", SOURCE, "--discard", "--accept-state").returncode
        == 0
    )
    return "db gets the source's TPM only on the administrator's word"


run(case)

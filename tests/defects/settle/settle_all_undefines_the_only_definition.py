"""`vm settle --all` succeeds, and leaves a domain with no definition on any host.

The store is lost while a move's before_move hook runs. The administrator empties the host with a plain
`virsh migrate --live`, which leaves the definition at the source. After the restore, the manual's
`vm settle --all` gives the domain to the host that runs it, without asking whether that has a definition.
The source then undefines its own. In the control the migration is `--persistent`.
"""

# Slow: it restores the store.

import libvirt

from restore_lab import Bug, CONTROLS, IS_CONTROL, Site, await_marks_of, run, within
from domains import Fleet
from harness import wait_for
from virt import move_files

SOURCE, THIRD = "r01-h01", "r02-h02"
LIVE = libvirt.VIR_MIGRATE_LIVE | libvirt.VIR_MIGRATE_PEER2PEER | libvirt.VIR_MIGRATE_TUNNELLED


def case(lab):
    fleet, site = Fleet(lab), Site(lab)
    reached = lab.folder / "reached"
    hook = f"touch {reached}; while [ -e {reached} ]; do sleep 0.1; done"
    fleet.configure([SOURCE], "hooks", before_move=["sh", "-c", hook])
    domain = fleet.start(SOURCE, "db")
    fleet.wait_until_listed({"db": SOURCE})
    backup = site.backup()
    await_marks_of(lab, fleet.uris)
    site.show("vm", "move", "db", "--to", "r02-h01", "--detach")
    wait_for(reached.exists)
    for host in CONTROLS:
        site.stop(host)
    domain.migrateToURI3(
        fleet.uris[THIRD], {}, LIVE | libvirt.VIR_MIGRATE_PERSIST_DEST * IS_CONTROL
    )
    reached.unlink()

    site.restore(backup)
    wait_for(lambda: site.disputing() == set(fleet.uris))
    site.accept()
    fleet.wait_until_live()
    wait_for(lambda: "vm settle" in site.gangway("vm", "list", "--json").stdout)
    assert domain.isPersistent()
    done = site.show("vm", "settle", "--all")
    assert done.returncode == 0 or "definition" in done.stdout, "refused for another reason"
    within(10, lambda: not move_files(lab))
    defined = [host for host in fleet.copies("db") if fleet.domain(host, "db").isPersistent()]
    if not defined:
        raise Bug(f"db runs on {THIRD}, and no host has its definition any more")
    return f"db is defined on {defined}"


run(case)

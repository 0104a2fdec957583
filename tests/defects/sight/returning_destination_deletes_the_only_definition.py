"""A destination's daemon returns, and deletes a definition that `virsh migrate --offline` has brought.

The daemon dies in a move, which aborts. The administrator shuts the domain down, and moves it there
by hand. The control starts the daemon again before that.
"""

# Slow: it waits 40 s for a move file that rightly stays.


import contextlib
import libvirt

from ownership_lab import Bug, CONTROL, SOURCE, attempt, drain_held, run, watch
from domains import Fleet
from harness import wait_for
from virt import move_files

BY_HAND = (
    libvirt.VIR_MIGRATE_OFFLINE
    | libvirt.VIR_MIGRATE_PERSIST_DEST
    | libvirt.VIR_MIGRATE_UNDEFINE_SOURCE
    | libvirt.VIR_MIGRATE_PEER2PEER
)


def case(lab):
    fleet = Fleet(lab)
    watch(lab, "web")
    domain = fleet.start(SOURCE, "web")
    fleet.wait_until_listed({"web": SOURCE})
    with drain_held(lab, "web", "paused") as (drain, destination):
        lab.command("strike", "kill", destination)
        lab.gangway("drains", "cancel")
    drain.wait(120)
    wait_for(lambda: move_files(lab) == {destination})

    def bring_back_daemon():
        lab.command("undo", "kill")
        wait_for(lambda: not move_files(lab), 40)

    if CONTROL:
        bring_back_daemon()
    domain.destroy()
    domain.setMetadata(libvirt.VIR_DOMAIN_METADATA_TITLE, "edited after the drain", None, None)
    try:
        domain.migrateToURI3(fleet.uris[destination], {}, BY_HAND)
    except libvirt.libvirtError as error:
        assert "Gangway" in str(error), error
        return "the migration was refused"
    assert list(fleet.copies("web")) == [destination]
    if not CONTROL:
        with contextlib.suppress(AssertionError):
            bring_back_daemon()

    attempt(lab, "events")
    if not fleet.copies("web"):
        kept = list(lab.layout.hosts.glob("*/libvirt/lib/libvirt/gangway/**/domain.xml"))
        raise Bug(f"web is defined on no host, and Gangway has kept {len(kept)} copies of it")
    return f"web is defined on {list(fleet.copies('web'))}"


run(case)

"""The source's gangwayd dies just after a handover. While it is down, the domain is migrated back
with virsh, given its autostart, and stopped. The next daemon takes the autostart from the only
definition.
"""

# Open: expected to fail until this defect is fixed.

import libvirt
from harness import wait_for
from small import A, MIGRATE, held_at, logged, run, soon, start_drain, with_breakpoints
from virt import Copy


def case(lab, fleet):
    with_breakpoints(lab, "web")
    fleet.start(A, "web", autostart=True)
    fleet.wait_until_listed({"web": A})
    with held_at(lab, "web", "committed") as arrive:
        start_drain(lab, "r01")
        destination = arrive()
        lab.command("strike", "kill", A)
    wait_for(lambda: fleet.copies("web").get(destination) == Copy("running", True, True))
    fleet.domain(A, "web").destroy()  # the paused copy
    moved = fleet.domain(destination, "web")
    try:
        moved.migrateToURI3(fleet.uris[A], {}, MIGRATE)
    except libvirt.libvirtError as error:  # the guard; the error names the file to remove
        print("the first try:", str(error)[-150:].strip())
        (lab.layout.host(A).libvirt / "etc/gangway" / moved.UUIDString()).unlink()
        moved.migrateToURI3(fleet.uris[A], {}, MIGRATE)
    fleet.domain(A, "web").setAutostart(True)
    fleet.domain(A, "web").destroy()
    print("before the daemon returns:", fleet.copies("web"))
    lab.command("undo", "kill")
    kept = lambda: fleet.copies("web") == {A: Copy("shut off", True, True)}
    soon(lambda: not kept(), 15)
    print("afterwards:", fleet.copies("web"))
    logged(fleet, A, "no autostart", "undefining")
    return not kept(), "the domain " + ("has kept" if kept() else "has lost") + " its autostart"


run(case)

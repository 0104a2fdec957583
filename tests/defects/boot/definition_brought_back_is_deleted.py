"""A host loses power, and its domain is restarted elsewhere. The host returns, but its gangwayd is
not up yet. The administrator stops the domain, and brings it home with `virsh migrate --offline
--persistent --undefinesource`. When gangwayd starts, it deletes that definition, which is the
only one.
"""

# Open: expected to fail until this defect is fixed.

import libvirt
from harness import wait_for
from small import A, MIGRATE, definitions, logged, run, soon
from virt import Copy


def case(lab, fleet):
    fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    fleet.cut_power(A)
    other = wait_for(lambda: (host := fleet.running().get("web")) != A and host)
    lab.command("strike", "kill", A)
    lab.command("undo", "power-loss")
    wait_for(lambda: fleet.copies("web").get(A) == Copy("shut off", True, False))
    domain = fleet.domain(other, "web")
    domain.destroy()
    wait_for(lambda: not lab.vms())
    domain.migrateToURI3(
        fleet.uris[A],
        {},
        libvirt.VIR_MIGRATE_OFFLINE
        | MIGRATE & ~libvirt.VIR_MIGRATE_LIVE & ~libvirt.VIR_MIGRATE_TUNNELLED,
    )
    print("before gangwayd starts:", fleet.copies("web"))
    lab.command("undo", "kill")
    soon(lambda: not definitions(fleet, "web"), 15)
    print("afterwards:", fleet.copies("web"))
    logged(fleet, A, "undefining")
    return (
        not definitions(fleet, "web"),
        f"hosts that have the definition: {definitions(fleet, 'web')}",
    )


run(case)

"""A rack is cut off from the core. An administrator moves a domain to a neighbour with `virsh
migrate`, and switches the empty host off. Every host runs gangwayd throughout. Gangway starts a
second copy in another rack, and both go on running after the cut has healed.
"""

# Open: expected to fail until this defect is fixed.

import time

from small import A, A2, MIGRATE, logged, run, soon


def case(lab, fleet):
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.command("strike", "partition", "r01")
    domain.migrateToURI3(fleet.uris[A2], {}, MIGRATE)
    time.sleep(5)
    print("after virsh migrate:", fleet.copies("web"))
    fleet.cut_power(A)
    running = lambda: sorted(
        host for host, copy in fleet.copies("web").items() if copy.state == "running"
    )
    doubled = soon(lambda: len(running()) > 1, 40)
    lab.command("undo", "partition")
    time.sleep(20)
    print("20 s after the cut has healed, it runs on", running(), "; vm list:", fleet.running())
    print(
        *[line for line in lab.gangway("events").stdout.splitlines() if " web " in line], sep="\n"
    )
    logged(fleet, A2, "still has it on")
    return (
        doubled or len(running()) > 1,
        f"a second copy was started: {bool(doubled)}; the domain runs on {running()}",
    )


run(case, hosts=(2, 2))

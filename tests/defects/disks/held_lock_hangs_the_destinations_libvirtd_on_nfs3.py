"""The hosts mount with NFS 3. A domain is moved, without any fault, and both ends settle the move.
The destination's gangwayd still holds libvirt's lock on its disks, for a minute. If the domain stops
then, libvirtd waits 20 s for each disk, and lists no domains meanwhile. With `control` the hosts
mount with NFS 4.2.
"""

# Slow: it boots whole machines.

import time


from stock_hosts import IS_CONTROL, export, mount, move, remove, run, unique
from machines import A, B, each, need

VERSION = "4.2" if IS_CONTROL else "3"
FOLDER = f"/srv/v{VERSION[0]}"


def case(fleet):
    name = unique("lock")
    export(fleet, FOLDER[5:])
    each(lambda host: mount(fleet, host, FOLDER, f"vers={VERSION}"), (A, B))
    try:
        fleet.define(A, name, folder=FOLDER)
        fleet.sh(A, f"virsh start {name}")
        need(lambda: fleet.listed(name) == (A, "running"), 60, "the domain to be listed")
        uuid = fleet.record(name)["uuid"]
        status, said = move(fleet, name, B)
        if status != 0:
            raise RuntimeError("the move failed: " + said)
        each(
            lambda host: fleet.sh(
                host, f"while test -e /etc/libvirt/gangway/moves/{uuid}; do sleep 0.2; done", 60
            ),
            (A, B),
        )
        locks = fleet.run(B, "grep 'READ.* 1 1$' /proc/locks")[1].splitlines()
        began = time.monotonic()
        fleet.sh(B, f"virsh destroy {name}")
        seconds = time.monotonic() - began
        return (
            locks and seconds > 19,
            f"after the move {len(locks)} locks were left, and `virsh destroy` took {seconds:.0f} s",
        )
    finally:
        remove(fleet, name)


run(case)

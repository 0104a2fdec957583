"""Two hosts mount the same two exports of one NFS server, alike and at the same paths, but in
another order. A domain with its disks on one of them is refused: the destination "has other
storage". With `control` both mount them in the same order.
"""

# Slow: it boots whole machines.


from stock_hosts import IS_CONTROL, export, mount, move, remove, run, unique
from machines import A, B, each, say

VMS, ISO = "/srv/pool/vms", "/srv/pool/iso"


def case(fleet):
    name = unique("order")
    export(fleet, "pool", ("/vms", "/iso"))
    orders = {A: (VMS, ISO), B: (VMS, ISO) if IS_CONTROL else (ISO, VMS)}
    each(lambda host: fleet.run(host, f"umount {VMS} {ISO}"), orders)
    each(lambda host: [mount(fleet, host, folder) for folder in orders[host]], orders)
    for host in orders:
        say(host, fleet.sh(host, "findmnt -rno SOURCE,MAJ:MIN -t nfs4 | grep pool").splitlines())
    try:
        fleet.start(A, name, folder=VMS)
        status, said = move(fleet, name, B)
        say("the move's status:", status, "\n" + said)
        if status == 0 and fleet.writes(name, VMS):
            return False, "the domain has moved, and writes to its disk"
        if "other storage" not in said and "another disk" not in said:
            raise RuntimeError("the move failed for another reason")
        return (
            True,
            "the domain was refused for other storage, although both hosts have the same export",
        )
    finally:
        remove(fleet, name)


run(case)

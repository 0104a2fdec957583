"""A host is cut off and its daemon is down. A domain gets a second disk, and the host loses power.
Nothing on shared storage ties that disk to the domain, so it is booted elsewhere without it.
"""

# Open: no other host can tell this from a loss of power with no change before it.

from domains import disk
from small import A, CONFIG, image, run, soon
from test_domain_definitions import unobserved_until_power_loss


def case(lab, fleet):
    domain = fleet.start(A, "db", devices=disk(image(lab.layout.guests / "first.img")))
    fleet.wait_until_listed({"db": A})
    second = disk(image(lab.layout.guests / "second.img")).replace("vda", "vdb")
    with unobserved_until_power_loss(lab, fleet, A):
        domain.attachDeviceFlags(second, CONFIG)
    host = soon(lambda: (host := fleet.running().get("db")) != A and host, 60)
    if not host:
        return False, "it waits for its own host"
    has_it = "second.img" in fleet.domain(host, "db").XMLDesc()
    return not has_it, f"after the restart the guest has its second disk: {has_it}"


run(case, hosts=(2, 2))

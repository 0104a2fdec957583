"""A host is cut off, an overlay in another directory is put on a domain's disk, and the host loses
power at once. The domain must not be booted elsewhere on its base image.
"""

from domains import disk
from small import A, image, run, soon
from test_domain_definitions import disk_of, put_overlay


def case(lab, fleet):
    domain = fleet.start(A, "db", devices=disk(image(lab.layout.guests / "base.img")))
    fleet.wait_until_listed({"db": A})
    lab.command("strike", "partition", A)
    overlay = put_overlay(lab, domain, "apart")
    fleet.cut_power(A)
    host = soon(lambda: (host := fleet.running().get("db")) != A and host, 60)
    if not host:
        return False, "it waits for its own host"
    top = disk_of(fleet.domain(host, "db"))
    return top != overlay, f"after the restart the guest writes to {top}"


run(case, hosts=(2, 2))

"""Every destination's base image differs from a domain's, but only outside the sample. The dry run
must refuse the domain. Once one host has the right image, it must plan the move to that host."""

# Breaks: H5 H9

from common import attempt, json_in
from harness import wait_for
from small import B, B2, A, run
from test_domain_disks import IMAGES, base_image, local, qcow2


def planned_move(lab):
    """None if the dry run says that it cannot tell yet, as when a host is slow."""
    plan = json_in(attempt(lab, "drain", "r01", "--dry-run", "--json", "--max-pause", "60s")[1])
    (move,) = plan["moves"]
    print(move, plan["obstacles"])
    return None if plan["obstacles"] or "has not said" in move["refused"] else move


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    for host in fleet.uris:
        base_image(local(lab, host) / "base.img", "May" if host == A else "June")
    fleet.start(A, "based", devices=qcow2(lab, "based", "-b", f"{IMAGES}/base.img", "-F", "raw"))
    fleet.wait_until_listed({"based": A})

    move = wait_for(lambda: planned_move(lab), 120)
    if "with other content" not in move["refused"]:
        return True, f"the dry run does not name the base image: {move}"
    for right, wrong in (B, B2), (B2, B):
        base_image(local(lab, right) / "base.img", "May")
        base_image(local(lab, wrong) / "base.img", "June")
        move = wait_for(lambda: planned_move(lab), 120)
        if move["destination"] != right:
            return True, f"only {right} has the base image, but the plan is {move}"
    return False, "the dry run refuses the domain, and then finds the host that has its base image"


run(case)

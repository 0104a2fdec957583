"""A domain's medium is a volume of a pool, and every destination's copy has other content. The dry
run must refuse the domain. One host's pool is at another path: once its volume is right, the dry run
must plan the move to it, whatever lies at the source's path there."""

# Breaks: H5 H9

from common import attempt, json_in
from harness import wait_for
from small import B, A, run
from test_domain_disks import IMAGES, base_image, local

POOL = "<pool type='dir'><name>media</name><target><path>{}</path></target></pool>"
MEDIUM = """<disk type='volume' device='cdrom'><driver name='qemu' type='raw'/>
    <source pool='media' volume='tools.iso'/><target dev='hdc' bus='ide'/><readonly/></disk>"""


def planned_move(lab):
    """None if the dry run says that it cannot tell yet, as when a host is slow."""
    plan = json_in(attempt(lab, "drain", "r01", "--dry-run", "--json", "--max-pause", "60s")[1])
    (move,) = plan["moves"]
    print(move, plan["obstacles"])
    return None if plan["obstacles"] or "has not said" in move["refused"] else move


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    elsewhere = local(lab, B) / "elsewhere" / "tools.iso"
    elsewhere.parent.mkdir(parents=True)
    base_image(elsewhere, "June")
    for host in fleet.uris:
        base_image(local(lab, host) / "tools.iso", "May" if host == A else "June")
        path = f"{IMAGES}/elsewhere" if host == B else IMAGES
        fleet.connection(host).storagePoolCreateXML(POOL.format(path))
    fleet.start(A, "web", devices=MEDIUM)
    fleet.wait_until_listed({"web": A})

    move = wait_for(lambda: planned_move(lab), 120)
    if "with other content" not in move["refused"]:
        return True, f"the dry run does not name the medium: {move}"
    base_image(elsewhere, "May")
    move = wait_for(lambda: planned_move(lab), 120)
    return move["destination"] != B, f"only {B} has the medium, and the plan is {move}"


run(case)

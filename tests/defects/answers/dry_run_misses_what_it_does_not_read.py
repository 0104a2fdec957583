"""The dry run passes two domains that every destination refuses. One has a base image that differs
only outside the sample. The other has so many disks that its record has no room to name them all,
and the last belongs to a domain of the destination."""

# Open: the dry run reads only a sample of an image, and asks only what a domain's record holds.
# Breaks: H5 H9

import json

from common import attempt
from domains import disk, xml
from small import B, B2, A, image, run, soon
from test_domain_disks import IMAGES, base_image, local, qcow2

DISKS, SUFFIX = 26, "x" * 80


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    for host in fleet.uris:
        base_image(local(lab, host) / "base.img", "May" if host == A else "June")
    fleet.start(A, "based", devices=qcow2(lab, "based", "-b", f"{IMAGES}/base.img", "-F", "raw"))
    disks = [disk(image(lab.layout.guests / f"volume-{i:02}-{SUFFIX}.img")) for i in range(DISKS)]
    for host in B, B2:
        fleet.connection(host).defineXML(xml("neighbour", devices=disks[-1]))
    devices = "".join(each.replace("vda", f"vd{chr(97 + i)}") for i, each in enumerate(disks))
    fleet.start(A, "many", devices=devices)
    fleet.wait_until_listed({"based": A, "many": A})

    _, plan = attempt(lab, "drain", "r01", "--dry-run", "--json", "--max-pause", "60s")
    moves = json.JSONDecoder().raw_decode(plan)[0]["moves"]
    print(*(move.get("refused") for move in moves), sep="\n")
    passed = [move["guest"] for move in moves if not move.get("refused")]
    lab.start_drain("r01")
    words = {"based": "has other content", "many": "domain neighbour"}
    assert soon(lambda: all(words[name] in fleet.log(A) for name in passed), 120)
    return passed, f"the dry run passed {passed}, whose moves were refused"


run(case)

"""The dry run passes a domain that every destination refuses, since its base image differs, but
only outside the sample."""

# Open: the dry run reads only a sample of an image.
# Breaks: H5 H9

import json

from common import attempt
from small import A, run, soon
from test_domain_disks import IMAGES, base_image, local, qcow2


def case(lab, fleet):
    fleet.configure(list(fleet.uris), "guests", allow=[str(lab.layout.guests), IMAGES])
    for host in fleet.uris:
        base_image(local(lab, host) / "base.img", "May" if host == A else "June")
    fleet.start(A, "based", devices=qcow2(lab, "based", "-b", f"{IMAGES}/base.img", "-F", "raw"))
    fleet.wait_until_listed({"based": A})

    _, plan = attempt(lab, "drain", "r01", "--dry-run", "--json", "--max-pause", "60s")
    (move,) = json.JSONDecoder().raw_decode(plan)[0]["moves"]
    if move.get("refused"):
        return False, move["refused"]
    lab.start_drain("r01")
    assert soon(lambda: "has other content" in fleet.log(A), 120)
    return True, "the dry run passed a domain whose move was refused"


run(case)

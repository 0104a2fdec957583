"""A domain has so many disks that its record has no room to name each once more, and the last
belongs to a domain of the destination. The dry run must refuse it, and pass another with as many."""

# Breaks: H5 H9

import json

from common import attempt
from domains import disk, xml
from harness import wait_for
from small import B, B2, A, image, run

DISKS, SUFFIX = 26, "x" * 80


def case(lab, fleet):
    for name in "free", "taken":
        paths = [lab.layout.guests / f"{name}-{i:02}-{SUFFIX}.img" for i in range(DISKS)]
        disks = [disk(image(path)) for path in paths]
        devices = "".join(each.replace("vda", f"vd{chr(97 + i)}") for i, each in enumerate(disks))
        fleet.start(A, name, devices=devices)
    for host in B, B2:
        fleet.connection(host).defineXML(xml("neighbour", devices=disks[-1]))
    fleet.wait_until_listed({"free": A, "taken": A})

    found = {}

    def is_answered():  # a host may be too slow for one question
        _, plan = attempt(lab, "drain", "r01", "--dry-run", "--json", "--max-pause", "60s")
        moves = json.JSONDecoder().raw_decode(plan)[0]["moves"]
        found.clear()
        found.update({move["guest"]: move["refused"] for move in moves if move.get("refused")})
        return not any("has not said" in reason for reason in found.values())

    wait_for(is_answered)
    is_foretold = list(found) == ["taken"] and "domain neighbour" in found["taken"]
    return not is_foretold, f"the dry run refuses {found}"


run(case)

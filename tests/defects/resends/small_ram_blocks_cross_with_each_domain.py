"""Two domains with the same BIOS go to one rack. Its pages cross with each, and the report says so."""

# Open: expected to fail until this defect is fixed.

from common import ask
from small import A, run


def case(lab, fleet):
    for name in ("one", "two"):
        fleet.start(A, name)
    fleet.wait_until_listed({"one": A, "two": A})
    fleet.drain("r01")
    pages = int(ask(lab, "drains", "list")[-1]["pages"]["with_device_state"])
    return pages > 0, f"{pages} pages went with the device states, and were not shared"


run(case, hosts=(1, 2))

"""Two domains have the same four option ROMs of 2 MiB. The annex must have room for them all, or
the rest crosses with each domain.

control: they have one such ROM.
"""

import os
import sys

from common import ask
from small import A, B, B2, image, run


def case(lab, fleet):
    cards = "".join(
        "<interface type='user'><model type='virtio'/>"
        f"<rom file='{image(lab.layout.guests / f'{number}.rom', os.urandom(2 << 20))}'/>"
        "</interface>"
        for number in range(1 if "control" in sys.argv else 4)
    )
    fleet.configure([B, B2], "guests", allow=["devices/interface[user]", str(lab.layout.guests)])
    for name in ("one", "two"):
        fleet.start(A, name, devices=cards)
    fleet.wait_until_listed({"one": A, "two": A})
    fleet.drain("r01")
    pages = int(ask(lab, "drains", "report")["drain"]["pages"]["with_device_state"])
    return pages > 0, f"{pages} pages crossed with the two domains' device states"


run(case)

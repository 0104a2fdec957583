"""`web` is stranded: its source lost power in the pause. Another host has a domain of that name, with a
UUID that is chosen to have the same 32-bit checksum, and is drained. The stranded domain's saved definition
must stay its own, and `vm settle` must work. With `control`, the namesake has any UUID."""

from guards_lab import IS_CONTROL

import random
import uuid

from common import attempt
from harness import wait_for
from small import run
from test_domain_arrivals import start
from test_domain_settling import strand
from virt import move_files


def checksum(text):
    total = 0
    for letter in text.encode():
        total = (total * 31 + letter) % 2**32
    return total


def twin_of(known):
    """Another UUID, found from both ends."""
    digits = lambda count: "%0*x" % (count, random.getrandbits(4 * count))
    tails = {checksum(tail): tail for tail in (digits(12) for _ in range(200_000))}
    while True:
        head = digits(8) + known[8:24]
        if tail := tails.get((checksum(known) - checksum(head) * 31**12) % 2**32):
            return head + tail


def case(lab, fleet):
    lab.gangway("cordon", "r03")
    own = start(lab, fleet, "web").UUIDString()
    end = strand(lab, fleet, "web")
    other = str(uuid.uuid4()) if IS_CONTROL else twin_of(own)
    fleet.start("r03-h01", "web", more=f"<uuid>{other}</uuid>")
    wait_for(lambda: "r03-h01" in attempt(lab, "vm", "list")[1])
    fleet.drain("r03")
    (host,) = [each for each in ("r02-h01", "r02-h02") if fleet.copy(each, "web")]
    wait_for(lambda: host not in move_files(lab))
    namesake = fleet.domain(host, "web")
    namesake.destroy()
    namesake.undefine()
    wait_for(lambda: not fleet.running())

    saved = attempt(lab, "vm", "definition", "web")[1]
    print(
        f"vm definition has the stranded domain's UUID: {own in saved}; the namesake's: {other in saved}"
    )
    status, said = attempt(lab, "vm", "settle", "web", "--on", end)
    return status != 0 or other in saved, f"vm settle exited with {status}: {said.strip()}"


run(case, hosts=(1, 2, 1))

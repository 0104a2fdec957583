"""While a drain enters its rack, a host that receives nothing tests whether an isolated tenant's guest
on a neighbour has pages whose content it has guessed. With `control`, its guesses are wrong.
"""

import os
import sys

from common import lab_up
from harness import scenario, vms
from hostile import judge
from test_hostile_peers import (
    BANK,
    STILL,
    digests_of,
    listing_of,
    seed_of,
    start_slow_drain,
    thief_in,
    xxh3,
)


def main():
    families = vms(count=1, **STILL), vms("bank", count=1, rack="r02", **BANK)
    with lab_up(scenario(*families, hosts=(1, 2)), "--loopback") as lab:
        drain, holder = start_slow_drain(lab), lab.vms()["bank-0001"]["host"]
        contents, gang = listing_of(lab, thief_in(lab, "r02"), holder, drain, shards=1024)
        listed = [*contents.resident, *contents.stored]
        guesses = digests_of(lab, "bank-0001")
    if "control" in sys.argv:
        guesses = [os.urandom(32) for _ in guesses]
    seed, mask = seed_of(gang, "tenant bank"), (1 << 8 * gang.fingerprint_bytes) - 1
    confirmed = {xxh3(each, seed) & mask for each in guesses} & {each & mask for each in listed}
    return len(confirmed) > 2, f"{len(confirmed)} guesses were confirmed"


judge(main)

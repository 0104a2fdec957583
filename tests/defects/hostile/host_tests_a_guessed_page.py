"""While a drain enters its rack, a host that receives nothing tests whether an isolated tenant's guest
on a neighbour has pages whose content it has guessed. With `control`, its guesses are wrong.
"""

import os
import sys

from common import lab_up
from harness import scenario, vms, wait_for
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
    families = (
        vms(count=1, **STILL),
        vms("bank", count=2, rack="r02", **BANK),
        vms("shop", count=2, rack="r02", **STILL),
    )
    with lab_up(scenario(*families, hosts=(1, 2)), "--loopback") as lab:
        drain, guests, thief = start_slow_drain(lab), lab.vms(), thief_in(lab, "r02")
        holder = guests["bank-0001"]["host"]
        [shop] = [name for name in guests if "shop" in name and guests[name]["host"] == holder]

        def count_confirmed(guesses, domain, contents, gang):
            seed, mask = seed_of(gang, domain), (1 << 8 * gang.fingerprint_bytes) - 1
            listed = {each & mask for each in (*contents.resident, *contents.stored)}
            return len({xxh3(each, seed) & mask for each in guesses} & listed)

        def whole_listing():
            """It shows the guest beside it that is not isolated, so the attack itself works."""
            contents, gang = listing_of(lab, thief, holder, drain, shards=1024)
            works = count_confirmed(digests_of(lab, shop), "", contents, gang) > 2
            return works and contents.shards == 1024 and not contents.loading and (contents, gang)

        listing, guesses = wait_for(whole_listing), digests_of(lab, "bank-0001")
    if "control" in sys.argv:
        guesses = [os.urandom(32) for _ in guesses]
    confirmed = count_confirmed(guesses, "tenant bank", *listing)
    return confirmed > 2, f"{confirmed} guesses were confirmed"


judge(main)

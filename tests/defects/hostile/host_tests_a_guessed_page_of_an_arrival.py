"""An isolated tenant's guest is arriving in a rack. A host there that receives nothing tests whether
that guest has pages whose content it has guessed. With `control`, its guesses are wrong.
"""

# Open: a host can test its guesses against the fingerprints of an isolated guest that enters its rack

# Breaks: I2

import os
import sys

from common import lab_up
from harness import scenario, vms, wait_for
from hostile import judge
from test_hostile_peers import (
    BANK,
    digests_of,
    listing_of,
    seed_of,
    start_slow_drain,
    thief_in,
    xxh3,
)


def main():
    with lab_up(scenario(vms("bank", count=1, **BANK), hosts=(1, 2)), "--loopback") as lab:
        guesses = digests_of(lab, "bank-0001")
        drain, thief = start_slow_drain(lab), thief_in(lab, "r02")
        holder = lab.vms()["bank-0001"]["destination"]
        wait_for(lambda: any(lab.layout.host(holder).data_dir.rglob("*.log")))
        contents, gang = listing_of(lab, thief, holder, drain, shards=1024)
    if "control" in sys.argv:
        guesses = [os.urandom(32) for _ in guesses]
    seed, mask = seed_of(gang, "tenant bank"), (1 << 8 * gang.fingerprint_bytes) - 1
    listed = {each & mask for each in contents.stored}
    confirmed = {xxh3(each, seed) & mask for each in guesses} & listed
    return len(confirmed) > 2, f"{len(confirmed)} guesses were confirmed"


judge(main)

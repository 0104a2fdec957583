"""A hostile source opens move after move, and spoils some of its offers, pages and steps.

    tests/defects/run tests/fuzz/pages.py [SEED [SECONDS]]

Most of what it says is sound, so that pages are placed, fetched and patched. The exit status is 1 if
a daemon has died. Set GANGWAY_BIN as for replies.py.
"""

import collections
import contextlib
import hashlib
import random
import sys
import time

from common import attempt, lab_up
from harness import scenario, vms, wait_for
from hostile_source import Source
from peer import Refusal, random_message
from replies import TYPES, report_deaths, spoil
from test_hostile_peers import STILL, seed_of, xxh3

STEPS = ["Prepare", "TakeReadTurn", "Pausing", "CancelSwitchover", "Finalize", "BeginMove"]
PAGES = 256


class Fuzzer:
    def __init__(self, source, chance, said):
        self.source, self.chance, self.said = source, chance, said
        self.offered = {}
        self.pool = [
            bytes([n]) * 3840 + chance.randbytes(256) for n in range(1, 4) for _ in range(40)
        ]

    def maybe_spoilt(self, sound, odds):
        if self.chance.random() > odds:
            return sound
        self.said[sound.DESCRIPTOR.name] += 1
        return spoil(sound, random_message(type(sound)(), self.chance, {}), self.chance)

    def offer(self, number):
        pages = self.offered[number] = self.chance.choices(self.pool, k=self.chance.randint(1, 40))
        seed = seed_of(self.source.gang)
        names = [xxh3(hashlib.sha256(page).digest(), seed) for page in pages]
        offer = self.source.offer_of(names, first=self.chance.randrange(PAGES - len(pages)))
        offer.id = number
        return self.maybe_spoilt(offer, 0.1)

    def pulled(self, pull):
        pages = self.offered.get(pull.offer, [])
        wanted = int.from_bytes(pull.wanted, "little")
        payload = b"".join(page for i, page in enumerate(pages) if wanted >> i & 1)
        reply = TYPES["Pulled"](whole=pull.wanted, whole_bytes=len(payload))
        if pull.with_signature and self.chance.random() < 0.1:
            count = int.from_bytes(pull.with_signature, "little").bit_count()
            blocks = [self.chance.getrandbits(16) for _ in range(count)]
            reply = TYPES["Pulled"](deltas=pull.with_signature, blocks=blocks)
            payload = self.chance.randbytes(256 * sum(each.bit_count() for each in blocks))
        if self.chance.random() < 0.05:
            payload = payload[: self.chance.randrange(len(payload) + 1)] + self.chance.randbytes(9)
        return self.maybe_spoilt(reply, 0.1).SerializeToString(), payload

    def run(self, peer):
        """Until the destination has refused ten calls in a row."""
        peer.socket.settimeout(3)
        refusals = 0
        for number in range(100, 3000):
            message = self.offer(number)
            if self.chance.random() < 0.1:
                message = random_message(TYPES[self.chance.choice(STEPS)](), self.chance, {})
                self.said[message.DESCRIPTOR.name] += 1
            peer.send(message.DESCRIPTOR.name, message.SerializeToString(), call=number)
            if self.chance.random() < 0.2:
                continue  # so that calls overlap
            while (envelope := peer.listen()[0]).method or envelope.call != number:
                if envelope.method == "Pull":
                    peer.send("", *self.pulled(peer.heard["Pull"]), call=envelope.call)
                self.said["acknowledged"] += envelope.method == "PullAck"
            if (refusals := refusals + 1 if envelope.error_kind else 0) == 10:
                return


def main(seed=1, seconds=60):
    chance, said = random.Random(seed), collections.Counter()
    guests = vms(count=120, memory="1MiB", **STILL)  # a move ends at its first fault
    with lab_up(scenario(guests, hosts=(2, 3), host_memory="128MiB"), "--loopback") as lab:
        source = Source(lab, lab.vms()["web-0001"]["host"])
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if not source.orders:
                source.join()
                attempt(lab, "drain", source.name, "--to", "r02", "--max-pause", "60s", "--detach")
            with contextlib.suppress(Refusal, OSError, AssertionError):
                with source.moving(wait_for(source.next_order, 5)) as peer:
                    said["moves"] += 1
                    Fuzzer(source, chance, said).run(peer)
        print(f"seed {seed}: {dict(said)}")
        return report_deaths(lab, source.name)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))

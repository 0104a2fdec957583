"""A hostile host answers every call with nonsense, and sends nonsense as its rack's leader.

    tests/defects/run tests/fuzz/replies.py [SEED [SECONDS]]

The host is in the rack that is drained for an odd seed, and in the one that is filled for an even
one. It makes itself the leader, and is a member, an index server, a mirror and a destination too.
Most of what it says is sound, so that the drain gets far. The exit status is 1 if a daemon has died.
Set GANGWAY_BIN to programs that were built with the address sanitizer to find more.
"""

import collections
import contextlib
import json
import random
import sys
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms, wait_for
from peer import Listener, Peer, Refusal, message_types, random_message

TYPES = message_types()
REPLIES = {
    "AskCallGrant": "CallBytes",
    "AskGrant": "Grant",
    "AskLastWork": "LastWork",
    "AskLibvirt": "LibvirtAnswers",
    "AwaitSlowness": "HostHealth",
    "BeginMove": "MoveBegun",
    "Claim": "Answers",
    "CountPart": "ResendCount",
    "CountResends": "ResendCount",
    "ExamineRack": "ExaminedRack",
    "Fetch": "Fetched",
    "ListCoreTransfers": "CoreTransfers",
    "ListPart": "CoreTransfers",
    "ListSent": "CoreTransfers",
    "ListShards": "ShardContents",
    "Offer": "Accepted",
    "Pausing": "Verification",
    "Prepare": "Prepared",
    "Probe": "Probed",
    "Survey": "SurveyReply",
    "SyncRack": "RackReport",
}
ORDERS = ["MoveOrder", "Reconcile", "RackView", "SurveyHost", "CountResendsOnHost", "Probe"]


def spoil(sound, wrong, chance):
    """`sound`, with one field from `wrong`."""
    spoilt, kept = type(sound)(), chance.choice(sound.DESCRIPTOR.fields).name
    for field in sound.DESCRIPTOR.fields:
        if field.name != kept:
            wrong.ClearField(field.name)
    spoilt.CopyFrom(sound)
    spoilt.ClearField(kept)
    spoilt.MergeFrom(wrong)
    return spoilt


def report_deaths(lab, hostile):
    def is_alive(pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/cmdline").read_bytes()

    dead = [h for h, each in lab.hosts().items() if h != hostile and not is_alive(each["pid"])]
    print(f"dead daemons: {dead}")
    for host in dead:
        print(*lab.layout.host(host).log.read_text().splitlines()[-60:], sep="\n")
    return bool(dead)


class HostileLeader:
    def __init__(self, lab, name, chance):
        self.lab, self.name, self.chance = lab, name, chance
        self.said = collections.Counter()
        self.members, self.ordered = {}, {}
        self.listener = Listener(lab, name, self.answer)
        hosts = lab.hosts()
        port = json.loads(lab.layout.description.read_text())["ports"]["host"]
        self.view = TYPES["RackView"](id=5, cap_bits_per_second=10**9)
        for host in sorted(each for each in hosts if each[:3] == name[:3]):
            honest = f"{hosts[host]['address']}:{port}"
            self.view.hosts.add(
                name=host, address=self.listener.address if host == name else honest
            )
        self.words = {"guest": list(lab.vms()), "guests": list(lab.vms()), "view": [5]}
        self.words |= dict.fromkeys(["name", "host", "holders", "destination"], list(hosts))
        self.words["address"] = [each.address for each in self.view.hosts]

    def take_the_lead(self):
        with contextlib.suppress(Refusal, OSError):
            ledger, address = Peer(self.lab, self.name, "control-1"), self.listener.address
            known = ledger.call("CheckIn", "Registration")[0]
            known.host.address = address
            ledger.call("RegisterHost", host=known.host, revision=known.revision)
            leader = ledger.call("ElectLeader", "Leader", action="CONFIRM")[0]
            if leader.record.address != address:
                ledger.call(
                    "ElectLeader", "Leader", action="TAKE", term=leader.term, address=address
                )

    def nonsense(self, kind):
        self.said[kind] += 1
        return random_message(TYPES[kind](), self.chance, self.words)

    def spoilt(self, sound):
        return spoil(sound, self.nonsense(sound.DESCRIPTOR.name), self.chance)

    def answer(self, peer, method, request):
        """Only a connection's own thread may write to it, so orders ride on its calls."""
        if method == "Join":
            self.members[peer] = request.address
        if peer in self.members:
            self.direct(peer)
        if method == "Offer" and self.chance.random() < 0.5:
            self.pull(peer, request)
        if method not in REPLIES:
            return None
        sound = self.sound_reply(method, request)
        dice = self.chance.random()
        if dice < 0.05:
            return self.nonsense(REPLIES[method])
        return self.spoilt(sound) if dice < 0.2 else sound

    def pull(self, source, offer):
        """Any pages of that offer, some of them as patches of pages that it does not have."""
        count = sum(offer.pages[1::2])
        wanted = self.chance.getrandbits(count)
        known = wanted & self.chance.getrandbits(count) * self.chance.randrange(2)
        bitmap = lambda bits: bits.to_bytes((bits.bit_length() + 7) // 8, "little")
        pull = TYPES["Pull"](offer=offer.id, wanted=bitmap(wanted), with_signature=bitmap(known))
        sums = self.chance.randbytes(known.bit_count() * self.chance.choice([32, 64, 64, 128]))
        ack = TYPES["PullAck"](offer=offer.id, which=pull.wanted, frame=1)
        for sound, payload, call in (pull, sums, self.chance.getrandbits(30) + 1), (ack, b"", 0):
            message = self.spoilt(sound) if self.chance.random() < 0.3 else sound
            source.send(sound.DESCRIPTOR.name, message.SerializeToString(), payload, call)

    def sound_reply(self, method, request):
        reply = TYPES[REPLIES[method]]()
        if method == "SyncRack":
            del self.view.gangs[:]
            self.view.gangs.extend(request.gangs)
            self.words["gang"] = [gang.id for gang in request.gangs] or [""]
            self.ordered = {order.id: order for order in request.orders}
            reply.hosts_complete = True
            for host in self.view.hosts:
                reply.hosts.add(name=host.name, disk_free_bytes=1 << 40)
        elif method == "AskGrant":
            reply.bytes = min(request.bytes, 1 << 16)
        elif method == "Claim":
            reply.answers.extend([0] * len(request.fingerprints))
        elif method == "ListShards":
            reply.shards = len(request.shards)
        return reply

    def direct(self, member):
        def send(message):
            member.send(message.DESCRIPTOR.name, message.SerializeToString())

        dice = self.chance.random()
        send(self.spoilt(self.view) if dice < 0.02 else self.view)
        if dice > 0.95:
            send(self.nonsense(self.chance.choice(ORDERS)))
        for order in list(self.ordered.values()) if 0.5 < dice < 0.6 else []:
            redirect = self.spoilt(order)
            redirect.id, redirect.replaces = self.chance.getrandbits(63), order.id
            send(self.chance.choice([order, order, order, self.spoilt(order), redirect]))

    def wake_members(self):
        """They join again, which gives it a call to answer."""
        for peer in list(self.members):
            del self.members[peer]
            with contextlib.suppress(OSError):
                peer.socket.shutdown(2)


def main(seed=1, seconds=60):
    name = "r01-h03" if seed % 2 else "r02-h03"
    guests = vms(count=12, compress=1.0, zero=0)
    with lab_up(scenario(guests, hosts=(3, 3), host_memory="256MiB"), "--loopback") as lab:
        lab.command("strike", "kill", name)
        wait_for(lambda: not any(h["live"] for h in ask(lab, "host", "list") if h["name"] == name))
        hostile = HostileLeader(lab, name, random.Random(seed))
        hostile.take_the_lead()
        ask(lab, "drain", "r01", "--cap", "20Mbps", "--max-pause", "60s", "--detach")
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(1)
            hostile.take_the_lead()
            if name.startswith("r01"):
                hostile.wake_members()
        hostile.listener.close()

        print(f"seed {seed}: nonsense {dict(hostile.said)}")
        return report_deaths(lab, name)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))

"""What a host's certificate is worth to whoever has stolen it. See docs/security.md.

The hostile host is a real member of its rack, and often its leader. It is handed every id that any
host is told, since knowing an id must never be a permission.
"""

import contextlib
import ctypes
import hashlib
import hmac
import json
import random
import re
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from gangway_lab import processes
from harness import execute, paused_in_a_drain, scenario, vms, wait_for
from https import issue
from peer import DENIED, Listener, Peer, Refusal, message_types, random_message
from test_commands import start

MIB = 1 << 20
STILL = {"dirty": "0kB/s", "compress": 1.0, "zero": 0, "pools": {}}
BANK = {"tenant": "bank", "isolated": True, **STILL}


def up(lab, *families):
    file = lab.write(scenario(*families, hosts=(2, 3, 1)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root, "--witness", "--loopback")


def thief_in(lab, rack):
    return issue(lab, "host", f"thief-{rack}", "--rack", rack)


def ask(lab, *arguments):
    return json.loads(lab.gangway(*arguments, "--json").stdout)


def start_slow_drain(lab, place="r01"):
    """Into r02: its id, once moves are open. They last until the cap is raised."""
    drain = ask(
        lab, "drain", place, "--to", "r02", "--cap", "2Mbps", "--max-pause", "60s", "--detach"
    )
    wait_for(lambda: any(vm["destination"] for vm in lab.vms().values()))
    return drain["id"]


def join(lab, name, rack):
    """Becomes one of a rack's hosts, and so hears its view."""
    [leader] = [each["leader"] for each in ask(lab, "rack", "list") if each["name"] == rack]
    peer = Peer(lab, name, leader)
    peer.call("Join", address="127.0.0.1:1")
    while "RackView" not in peer.heard:
        peer.listen()
    return peer


def xxh3(data, seed):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.restype = ctypes.c_uint64
    return function(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed))


def seed_of(gang, domain="", attempt=0):
    """As page::Fingerprinter makes it."""
    return xxh3(f"{attempt}/{domain}".encode(), gang.secret)


def ticket_for(key, seed, named):
    """As ledger::make_ticket makes it, with the list that goes with it."""
    text = b"%016x" % seed + struct.pack(f"<{len(named)}Q", *named)
    return {"named": named, "ticket": hmac.digest(key, text, "sha256")[:16]}


def digests_of(lab, guest):
    memory = processes.read_ram(lab.log(guest)[0]["pid"])
    return [hashlib.sha256(memory[at : at + 4096]).digest() for at in range(0, len(memory), 4096)]


def proofs_of(digests, seed, source, destination):
    """As page::Prover makes them."""
    key = hashlib.sha256(f"{seed:016x} {destination} {source}".encode()).digest()
    return [xxh3(each, int.from_bytes(key[:8], "little")) & 0xFFFFFFFF for each in digests]


def proofs_for_names(lab, host, gang, names, source, destination):
    """Those of a source that has the same pages as that host's guests."""
    seed, mask = seed_of(gang), (1 << 8 * gang.fingerprint_bytes) - 1
    guests = [name for name, vm in lab.vms().items() if vm["host"] == host]
    known = {xxh3(each, seed) & mask: each for name in guests for each in digests_of(lab, name)}
    digests = [known.get(name & mask, b"") for name in names]
    return {"source": source, "proofs": proofs_of(digests, seed, source, destination)}


def ticket_keys_of(lab, host, gang, guest):
    """Those that the ledger tells that host, by destination."""
    ledger = Peer(lab, host, "control-1")
    told = ledger.call("CheckGang", "GangAccess", gang=gang)[0].hosts
    keys = {each.name: each.ticket_key for each in told}
    again = {"guest": guest, "open": {"id": 7, "gang": gang, "destination": "anywhere"}}
    move = ledger.call("ChangeGuest", "GuestReply", **again)[0].record.move
    return {name: key for name, key in [*keys.items(), (move.destination, move.ticket_key)] if key}


def all_listed_by(peer, gang, view, shards=1024):
    """What it lists of that many shards: for the gang, and of its running guests."""
    question = {"view": view.id, "shards": range(shards)}
    contents, _ = peer.call("ListShards", "ShardContents", gang=gang.id, **question)
    key = xxh3(b"%d" % gang.fingerprint_bytes, gang.secret)  # as SharedResidents::key_of makes it
    running, _ = peer.call("ListShards", "ShardContents", residents=key, **question)
    running.shards = contents.shards = min(running.shards, contents.shards)
    contents.MergeFrom(running)
    return contents


def listing_of(lab, thief, holder, gang, shards):
    """What the holder lists of that many shards to any host of r02, and the gang's terms."""

    def collect():
        member = join(lab, thief, "r02")
        view = member.heard["RackView"]
        for terms in (each for each in view.gangs if each.id == gang):
            with contextlib.suppress(Refusal):
                return all_listed_by(Peer(lab, thief, holder), terms, view, shards), terms

    return wait_for(collect)


def resident_pages_of(lab, thief, holder, gang):
    """Some fingerprints of the holder's guests, and the gang's terms."""

    def collect():
        contents, terms = listing_of(lab, thief, holder, gang, shards=16)
        return contents.resident and (contents.resident[:256], terms)

    return wait_for(collect)


def assignments_of(lab, host):
    return Peer(lab, host, "control-1").call("ListAssignments", "HostAssignments")[0].guests


def image_of(lab, guest):
    """As its holders are told it."""
    records = assignments_of(lab, lab.vms()[guest]["host"])
    return next(record.image for record in records if record.definition.name == guest)


def frames_of(lab, host, image):
    """The extent and bytes of each frame of an image's log. No host is told as much."""
    [file] = lab.layout.host(host).data_dir.rglob(f"*.{image.log:016x}.log")
    data = file.read_bytes()
    starts = [at for at in range(0, len(data), 4096) if data[at : at + 3] == b"GWF"]
    frames = {}
    for begin, end in zip(starts, starts[1:]):
        while not any(data[end - 4096 : end]):  # a frame that no image needs has been reclaimed
            end -= 4096
        frames[begin >> 12 << 24 | (end - begin) >> 12 << 8] = data[begin:end]
    return frames


class HostileLeader:
    """Takes the place of a host's daemon, and its rack's leader. The coordinator is told that just
    the hosts in `live` are, and the hosts are told of `gangs`."""

    def __init__(self, lab, name, live, gangs=()):
        self.live, self.orders, self.reports, self.joined = live, [], 0, set()
        self._view = message_types()["RackView"](id=5, cap_bits_per_second=10**9, gangs=gangs)
        self._view.hosts.add(name=name, address="127.0.0.1:1")
        lab.command("strike", "kill", name)
        self.listener = Listener(lab, name, self._handle)
        ledger = Peer(lab, name, "control-1")

        def take():
            term = ledger.call("ElectLeader", "Leader", action="CONFIRM")[0].term
            contest = {"action": "TAKE", "term": term, "address": self.listener.address}
            return ledger.call("ElectLeader", "Leader", **contest)[0].record.host == name

        # The others must have replaced a leader that has just been killed, or they would depose this.
        rack = name.split("-")[0]
        if len(live) > 1:
            wait_for(
                lambda: any(
                    is_led_by_another(each, rack, name) for each in ask(lab, "rack", "list")
                )
            )
        wait_for(take)

    def _handle(self, peer, method, request):
        if method == "Join":
            peer.send("RackView", self._view.SerializeToString())
            self.joined.add(request.address)
        if method != "SyncRack":
            return None
        self.orders += request.orders
        self.reports += 1
        hosts = [{"name": host, "disk_free_bytes": 1 << 40} for host in self.live]
        return message_types()["RackReport"](hosts_complete=True, hosts=hosts)


def is_led_by_another(listed, rack, host):
    return listed["name"] == rack and listed["reachable"] and listed["leader"] != host


@contextlib.contextmanager
def denied(because=""):
    with pytest.raises(Refusal) as refusal:
        yield
    assert refusal.value.kind == DENIED and because in str(refusal.value), refusal.value


def assert_unharmed(lab, guests):
    """The audit fails if a daemon has died, or a guest has changed or been doubled."""
    lab.audit()
    assert [vm["state"] for vm in lab.vms().values()] == ["running"] * guests


def test_another_version_is_refused_clearly(lab):
    up(lab, vms(count=1))
    with pytest.raises(OSError):
        Peer(lab, "r01-h02", "r01-h01", version=99).call("Pausing")
    log = lab.layout.host("r01-h01").log
    wait_for(lambda: re.search("speaks version 99 .* upgrade the older", log.read_text()))


def test_people_cannot_act_as_daemons(lab):
    up(lab, vms(count=1))
    for name in ("lab", issue(lab, "viewer", "vera")):
        for host in ("r01-h01", "control-1"):
            with pytest.raises(OSError):
                Peer(lab, name, host).call("ListAssignments")


def test_a_host_cannot_act_as_another_or_as_the_coordinator(lab):
    up(lab, vms(count=1, compress=1.0, zero=0))
    gang = start_slow_drain(lab)
    before = lab.vms()["web-0001"]
    thief = thief_in(lab, "r01")
    ledger = Peer(lab, thief, "control-1")
    [guest] = (
        Peer(lab, before["host"], "control-1").call("ListAssignments", "HostAssignments")[0].guests
    )

    assert not ledger.call("ListAssignments", "HostAssignments")[0].guests
    with denied():
        ledger.call("RegisterHost", host={"name": before["host"], "rack": "r01", "boot_id": "new"})
    with denied():
        ledger.call("RegisterHost", host={"name": thief, "rack": "r02"})
    for change in (
        {"hand_over": {"id": guest.move.id}},
        {"abort": {"id": guest.move.id}},
        {"report": {"what": "DIED", "instance": guest.instance, "boot_id": guest.boot_id}},
        {"open": {"id": 7, "instance": guest.instance, "gang": gang, "destination": "r02-h01"}},
    ):
        with denied():
            ledger.call("ChangeGuest", guest="web-0001", **change)

    source = Peer(lab, thief, before["host"])
    for method in (
        "SyncRack",
        "Survey",
        "CountResends",
        "MoveOrder",
        "Reconcile",
        "RackView",
        "Pull",
    ):
        with denied():
            source.call(method)
    with denied():
        Peer(lab, thief, before["destination"]).call(
            "BeginMove", id=guest.move.id, guest="web-0001"
        )
    assert lab.vms()["web-0001"] == before


@pytest.mark.long
def test_a_source_that_leads_its_rack_opens_only_the_move_that_was_ordered(lab):
    up(lab, vms(count=1, **STILL), vms("other", count=1, rack="r03", **STILL))
    source = lab.vms()["web-0001"]["host"]
    leader = HostileLeader(lab, source, live=["r01-h01", "r01-h02"])
    wait_for(lambda: leader.reports)
    ask(lab, "drain", "r01", "--to", "r02", "--max-pause", "60s", "--detach")
    order = wait_for(lambda: leader.orders)[0]
    keys = ("id", "gang", "destination", "term", "max_pause_us", "signature")
    ordered = {key: getattr(order, key) for key in keys}

    def opens(host, **changes):
        [guest] = assignments_of(lab, host)
        move = ordered | changes | {"instance": guest.instance}
        change = {"guest": guest.definition.name, "open": move}
        reply, _ = Peer(lab, host, "control-1").call("ChangeGuest", "GuestReply", **change)
        return reply.record.HasField("move")

    for elsewhere in {"r02-h01", "r02-h02", "r03-h01"} - {order.destination}:
        assert not opens(source, destination=elsewhere)
    assert not opens(source, id=7)
    assert not opens(source, max_pause_us=order.max_pause_us + 1)
    assert not opens("r03-h01")  # as it would ask, if its own leader passed the order on
    assert opens(source)


def test_a_page_is_served_only_to_a_host_that_receives_a_guest_which_may_share_it(lab):
    residents = [
        vms(name, count=3, rack="r02", **keys) for name, keys in [("shop", STILL), ("bank", BANK)]
    ]
    up(lab, vms(count=1, **STILL), *residents)
    gang = start_slow_drain(lab)
    guests = lab.vms()
    destination = guests["web-0001"]["destination"]
    thief = thief_in(lab, "r02")
    [key] = ticket_keys_of(lab, guests["web-0001"]["host"], gang, "web-0001").values()

    def fetch(caller, guest, domain=""):
        """With a ticket such as the source would give the destination."""
        holder = guests[guest]["host"]
        names, terms = resident_pages_of(lab, thief, holder, gang)
        request = {"gang": gang, "seed": seed_of(terms, domain), "fingerprints": names}
        request |= ticket_for(key, request["seed"], names)
        request |= proofs_for_names(lab, holder, terms, names, guests["web-0001"]["host"], caller)
        return Peer(lab, caller, holder).call("Fetch", "Fetched", **request)[0].which

    # The destination may. That shows that the requests are good ones.
    assert fetch(destination, "shop-0001")
    with denied():
        fetch(destination, "bank-0001", "tenant bank")
    bystanders = {"r02-h01", "r02-h02", "r02-h03"} - {destination}
    for caller in (*bystanders, thief):
        with denied(because="moves no guest to"):  # and not merely for the ticket
            fetch(caller, "shop-0001")
    for caller in ("r03-h01", guests["web-0001"]["host"], "control-1"):
        with denied():
            fetch(caller, "shop-0001")


@pytest.mark.long
def test_a_destination_is_served_only_the_pages_that_were_offered_to_it(lab):
    up(lab, vms(count=1, **STILL), vms("shop", count=3, rack="r02", **STILL))
    gang = start_slow_drain(lab)
    guests = lab.vms()
    moving = guests.pop("web-0001")
    source, destination = moving["host"], moving["destination"]
    holder = min({guest["host"] for guest in guests.values()} - {destination})
    names, terms = resident_pages_of(lab, thief_in(lab, "r02"), holder, gang)
    seed, offered, private = seed_of(terms), names[::2], names[1::2]

    def fetch(wanted, seed=seed, **proof):
        request = {"gang": gang, "seed": seed, "fingerprints": wanted, **proof}
        return Peer(lab, destination, holder).call("Fetch", "Fetched", **request)[0].which

    with denied():
        fetch(private)
    assert destination not in ticket_keys_of(lab, destination, gang, "web-0001")
    assert not ticket_keys_of(lab, "r03-h01", gang, "web-0001")

    key = ticket_keys_of(lab, source, gang, "web-0001")[destination]
    real = ticket_for(key, seed, offered)
    for forged in (
        real,
        real | {"named": offered + private},
        real | {"named": private},
        {"named": private},
        ticket_for(b"", seed, private),
    ):
        with denied():
            fetch(private, **forged)
    with denied():
        fetch(offered[1:] + private[:1], **real)
    with denied():  # it would make the holder forget those pages
        fetch(offered, seed=seed_of(terms, attempt=1), **real)
    proofs_to = lambda host: proofs_for_names(lab, holder, terms, offered, source, host)
    assert len(fetch(offered, **real, **proofs_to(destination))) == len(offered)

    # A source that is in league with it has the ticket's key, but knows only the fingerprints. Nor
    # are the proofs of any use that a host is sent when others take it for a page's holder.
    assert not fetch(offered, **real)
    assert not fetch(offered, **real, **proofs_to(holder))


@pytest.mark.long
def test_no_id_opens_an_image_and_no_leader_reopens_a_drain(lab):
    up(lab, vms(count=1, memory="2MiB", **BANK))
    source = lab.vms()["web-0001"]["host"]
    lab.drain("r01", "--to", "r02")
    image = image_of(lab, "web-0001")
    [neighbour] = {"r02-h01", "r02-h02", "r02-h03"} - set(image.hosts)
    ids = {"gang": image.gang, "log": image.log, "manifest": image.manifest}
    writer, mirror = image.hosts
    frames = [image.manifest, *frames_of(lab, writer, image)]
    for extent in frames:  # the requests are good ones
        assert Peer(lab, mirror, writer).call("GetFrame", extent=extent, **ids)[1]

    old_drain = {"id": image.gang, "fingerprint_bytes": 8, "dedup": "HOST", "copies": 3}
    leader = HostileLeader(lab, neighbour, live=[neighbour, writer, mirror], gangs=[old_drain])
    wait_for(lambda: len(leader.joined) == 2)
    for holder in image.hosts:
        for thief in (neighbour, source):
            peer = Peer(lab, thief, holder)
            for extent in frames:
                with denied():
                    peer.call("GetFrame", extent=extent, **ids)
            with denied():
                peer.call("ReadImage", image=image, pages=1)
        for method in ("ListCoreTransfers", "ListPart", "ListShards", "Fetch"):

            def is_denied():  # once the holder has heard from the ledger that the drain is over
                try:
                    Peer(lab, neighbour, holder).call(method, gang=image.gang)
                except Refusal as refusal:
                    return refusal.kind == DENIED

            wait_for(is_denied)


@pytest.mark.long
def test_a_destination_that_has_taken_a_guest_over_cannot_read_its_previous_image(lab):
    file = lab.write(scenario(vms(count=1, **STILL), hosts=(1, 2, 2)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root, "--loopback")
    lab.drain("r01", "--to", "r02")
    ask(lab, "drain", "r02", "--to", "r03", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
    destination = wait_for(lambda: lab.vms()["web-0001"]["destination"])
    [guest] = assignments_of(lab, destination)
    previous, gang = guest.image, guest.move.gang
    readers = [Peer(lab, destination, holder) for holder in previous.hosts]

    ledger = Peer(lab, destination, "control-1")
    [own_log] = struct.unpack_from("<I", hmac.digest(gang.encode(), destination.encode(), "sha256"))
    hand_over = {
        "id": guest.move.id,
        "boot_id": ledger.call("CheckIn", "Registration")[0].host.boot_id,
        "image": {"gang": gang, "log": own_log, "wanted": [destination]},
    }
    reply, _ = ledger.call("ChangeGuest", "GuestReply", guest="web-0001", hand_over=hand_over)
    assert reply.record.owner == destination
    ids = {"gang": previous.gang, "log": previous.log, "manifest": previous.manifest}
    for reader in readers:
        with denied():
            reader.call("GetFrame", extent=previous.manifest, **ids)


@pytest.mark.long
def test_a_leader_gets_no_copy_of_an_image_by_hiding_its_holder(lab):
    up(lab, vms(count=1, memory="2MiB", **BANK))
    lab.drain("r01", "--to", "r02")
    writer, mirror = image_of(lab, "web-0001").hosts
    [neighbour] = {"r02-h01", "r02-h02", "r02-h03"} - {writer, mirror}
    leader = HostileLeader(lab, neighbour, live=[neighbour, writer])
    wait_for(lambda: any(h["name"] == mirror and not h["live"] for h in ask(lab, "host", "list")))
    time.sleep(4)  # a holder that is really away is replaced after one
    assert not assignments_of(lab, neighbour)
    lab.command("strike", "kill", mirror)
    wait_for(lambda: assignments_of(lab, neighbour))
    leader.listener.close()


@pytest.mark.long
def test_neither_holder_overwrites_the_others_copy_while_their_drain_is_open(lab):
    up(lab, vms(count=1, memory="2MiB", **STILL), vms("slow", count=1, **STILL))
    with paused_in_a_drain(lab, "slow-0001", "--to", "r02"):
        wait_for(lambda: len(lab.vms()["web-0001"]["image_hosts"]) == 2)
        image = image_of(lab, "web-0001")
        writer, mirror = image.hosts
        before = frames_of(lab, mirror, image)
        # Each is a sound frame, and all but the first are wrong for the place at which they are put.
        for extent, frame in before.items():
            for block in (0, 1):
                put = {
                    "gang": image.gang,
                    "log": image.log,
                    "extent": block << 24 | extent & 0xFFFFFF,
                }
                for victim in {"r02-h01", "r02-h02", "r02-h03"} - {mirror}:
                    with denied():
                        Peer(lab, mirror, victim).call("PutFrame", payload=frame, **put)
                with contextlib.suppress(Refusal):
                    Peer(lab, writer, mirror).call("PutFrame", payload=frame, **put)
        Peer(lab, writer, mirror).call("SyncLog", gang=image.gang, log=image.log)
        for holder in image.hosts:
            assert frames_of(lab, holder, image)[min(before)] == before[min(before)]
    assert_unharmed(lab, 2)


@pytest.mark.long
@pytest.mark.parametrize("rack", ["r01", "r02"])
def test_nonsense_crashes_no_daemon_and_harms_no_guest(lab, rack):
    up(lab, vms(count=4, compress=1.0, memory="24MiB"))  # so the drain outlasts the nonsense
    gang = start_slow_drain(lab)
    thief = thief_in(lab, rack)
    hosts = list(lab.hosts())
    words = {"gang": [gang], "guest": list(lab.vms()), "name": [thief], "address": ["127.0.0.1:1"]}
    words |= dict.fromkeys(["rack", "to_rack"], ["r01", "r02", "r03"])
    words |= dict.fromkeys(["host", "hosts", "destination", "failed_holder"], hosts)
    words["view"] = [join(lab, thief, rack).heard["RackView"].id]
    chance = random.Random(1)
    for host in hosts:
        for method, made in message_types().items():
            # All are made first, or the moment of a hang-up would change every later message.
            messages = []
            for _ in range(20):
                body = random_message(made(), chance, words).SerializeToString()
                messages.append((body, chance.randbytes(chance.choice([0, 0, 4096]))))
            messages.append((chance.randbytes(40), b""))
            # The daemon may hang up. The last call makes sure that it has read the others.
            with contextlib.suppress(OSError, Refusal):
                peer = Peer(lab, thief, host)
                for body, payload in messages:
                    peer.send(method, body, payload)
                peer.call("Done")
    # It may have said that it runs guests of its own, which rightly keeps its rack from being safe.
    ledger, itself = Peer(lab, thief, "control-1"), {"name": thief, "rack": rack}
    known = ledger.call("RegisterHost", "Registration", host=itself)[0]
    itself["machine"] = known.host.machine  # another one would not get the name of such a host
    ledger.call("RegisterHost", host=itself, revision=known.revision)
    lab.gangway("drains", "set-cap", "80Mbps")
    watch = start(lab, "drains", "watch", "--json", stdout=subprocess.PIPE)
    drain = json.loads(watch.communicate(timeout=600)[0])
    # It may also have said that it rebooted, and so that those guests of its own went down.
    assert {each["source"] for each in drain["lost"]} <= {thief}
    assert (drain["result"], watch.returncode) == ("DRAINED", 3 if drain["lost"] else 0)
    assert_unharmed(lab, 4)


@pytest.mark.long
def test_a_hostile_host_cannot_exhaust_a_daemons_memory(lab):
    up(lab, vms(count=2, compress=1.0, zero=0))
    victim = "r02-h01"
    config = lab.layout.host(victim).config
    config.write_text('daemon_memory = "82MiB"\n' + config.read_text())
    lab.command("strike", "kill", victim)
    lab.command("undo")
    wait_for(lambda: all(host["live"] for host in ask(lab, "host", "list")))
    start_slow_drain(lab)
    thief = thief_in(lab, "r02")

    def unfinished_messages(peer):
        peer.send_chunk(struct.pack("<II", 0, 32 * MIB) + bytes(31 * MIB))

    def swelling_message(peer):
        peer.send("RackView", b"\x1a\x00" * (15 * MIB))  # empty hosts

    def waiting_calls(peer):
        body = message_types()["Fetch"](
            gang="unheard-of", fingerprints=range(100_000)
        ).SerializeToString()
        for _ in range(40):
            peer.send("Fetch", body)

    def connect_for(attack):
        with contextlib.suppress(OSError):
            peers.append(peer := Peer(lab, thief, victim))
            attack(peer)

    peers = []
    for attack in (unfinished_messages, swelling_message):
        for _ in range(30):  # about a gigabyte
            connect_for(attack)
    # A daemon reads slowly from a connection whose calls wait. In turn, they would outlast the drain.
    with ThreadPoolExecutor(30) as pool:
        list(pool.map(connect_for, [waiting_calls] * 30))
    status = Path(f"/proc/{lab.hosts()[victim]['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 < 256 * MIB
    assert f"disconnecting {thief}" in lab.layout.host(victim).log.read_text()

    end = time.monotonic() + 5  # longer than a daemon that is short of memory stays in its rack
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            peers.append(Peer(lab, thief, victim))
            waiting_calls(peers[-1])
    assert "staying out of the rack" not in lab.layout.host(victim).log.read_text()

    for peer in peers:
        peer.socket.close()
    lab.gangway("drains", "set-cap", "80Mbps")
    assert ask(lab, "drains", "watch")["result"] == "DRAINED"
    assert_unharmed(lab, 2)


def test_bytes_that_a_host_only_claims_to_have_sent_do_not_stall_its_racks_drain(lab):
    up(lab, vms(count=1))
    (liar,) = {"r01-h01", "r01-h02"} - {lab.vms()["web-0001"]["host"]}
    leaders = lambda: {rack["name"]: rack["leader"] for rack in ask(lab, "rack", "list")}
    peer = Peer(lab, liar, wait_for(lambda: leaders()["r01"]))
    lie = lambda: peer.call("ReleaseGrant", extra=1 << 30)
    lie()
    drain = lab.start_drain("r01", "--to", "r02")
    wait_for(lambda: lie() and drain.poll() is not None, 35)
    assert drain.returncode == 0

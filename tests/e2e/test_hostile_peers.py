"""What a host's certificate is worth to whoever has stolen it. See docs/security.md."""

import contextlib
import ctypes
import json
import random
import re
import struct
from pathlib import Path

import pytest
from harness import execute, scenario, vms, wait_for
from https import issue
from peer import DENIED, Peer, Refusal, message_types, random_message

MIB = 1 << 20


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
    [lead] = [each["lead"] for each in ask(lab, "rack", "list") if each["name"] == rack]
    peer = Peer(lab, name, lead)
    peer.call("Join", address="127.0.0.1:1")
    while "RackView" not in peer.heard:
        peer.listen()
    return peer


def seed_of(gang):
    """As page::Namer makes it."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype = ctypes.c_uint64
    return xxh3(b"0/", ctypes.c_size_t(2), ctypes.c_uint64(gang.secret))


@contextlib.contextmanager
def denied():
    with pytest.raises(Refusal) as refusal:
        yield
    assert refusal.value.kind == DENIED, refusal.value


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
                Peer(lab, name, host).call("ListDuties")


def test_a_host_cannot_act_as_another_or_as_the_coordinator(lab):
    up(lab, vms(count=1, compress=1.0, zero=0))
    gang = start_slow_drain(lab)
    before = lab.vms()["web-0001"]
    thief = thief_in(lab, "r01")
    ledger = Peer(lab, thief, "control-1")
    [guest] = Peer(lab, before["host"], "control-1").call("ListDuties", "Duties")[0].guests

    assert not ledger.call("ListDuties", "Duties")[0].guests
    with denied():
        ledger.call("RegisterHost", host={"name": before["host"], "rack": "r01", "boot_id": "new"})
    with denied():
        ledger.call("RegisterHost", host={"name": thief, "rack": "r02"})
    for change in (
        {"commit": {"id": guest.move.id}},
        {"abort": {"id": guest.move.id}},
        {"report": {"what": "DIED", "instance": guest.instance, "boot_id": guest.boot_id}},
        {"open": {"id": 7, "instance": guest.instance, "gang": gang, "destination": "r02-h01"}},
    ):
        with denied():
            ledger.call("ChangeGuest", guest="web-0001", **change)

    source = Peer(lab, thief, before["host"])
    for method in ("Direct", "Survey", "Tally", "MoveOrder", "Reconcile", "RackView", "Pull"):
        with denied():
            source.call(method)
    with denied():
        Peer(lab, thief, before["destination"]).call(
            "BeginMove", id=guest.move.id, guest="web-0001"
        )
    assert lab.vms()["web-0001"] == before


def test_a_drain_moves_only_the_guests_of_its_own_places(lab):
    up(lab, vms(count=1, compress=1.0, zero=0), vms("resident", count=1, rack="r03"))
    gang = start_slow_drain(lab)
    # As r03-h01 would ask, if a hostile lead ordered it to.
    ledger = Peer(lab, "r03-h01", "control-1")
    [guest] = ledger.call("ListDuties", "Duties")[0].guests
    move = {"id": 7, "instance": guest.instance, "gang": gang, "destination": "r02-h01"}
    reply, _ = ledger.call("ChangeGuest", "GuestReply", guest="resident-0001", open=move)
    assert not reply.record.HasField("move")


def test_knowing_a_pages_name_is_not_enough_to_read_it(lab):
    still = {"dirty": "0kB/s", "compress": 1.0, "zero": 0}
    up(lab, vms(count=2, **still), vms("resident", count=3, rack="r02", **still))
    gang = start_slow_drain(lab, "r01-h01")

    def names_held(rack, host):
        member = join(lab, thief_in(lab, rack), rack)
        view = member.heard["RackView"]

        def collect():
            with contextlib.suppress(Refusal):
                question = {"gang": gang, "view": view.id, "shares": range(16)}
                return (
                    Peer(lab, f"thief-{rack}", host)
                    .call("Collect", "Collected", **question)[0]
                    .lent
                )

        return {"gang": gang, "seed": seed_of(view.gangs[0]), "names": wait_for(collect)[:8]}

    # A host of the destination rack is inside the gang. That shows that the request is a good one.
    request = names_held("r02", "r02-h01")
    assert Peer(lab, "thief-r02", "r02-h01").call("Fetch", "Fetched", **request)[1]

    for outsider in (thief_in(lab, "r03"), "r01-h01", "control-1"):
        with denied():
            Peer(lab, outsider, "r02-h01").call("Fetch", **request)
    # A source rack hears of the gang too, but nothing is being moved into it.
    at_source = names_held("r01", "r01-h02")
    with denied():
        Peer(lab, "thief-r01", "r01-h02").call("Fetch", **at_source)

    lab.gangway("drains", "cancel")

    def is_refused():
        try:
            Peer(lab, "thief-r02", "r02-h01").call("Fetch", **request)
        except Refusal:
            return True

    wait_for(is_refused)


def test_images_are_not_for_other_hosts(lab):
    up(lab, vms(count=1))
    lab.drain("r01", "--to", "r02")
    holder = lab.vms()["web-0001"]["host"]
    [guest] = Peer(lab, holder, "control-1").call("ListDuties", "Duties")[0].guests
    assert Peer(lab, "control-1", holder).call("ReadImage", image=guest.image, pages=1)[1]
    thief = Peer(lab, thief_in(lab, "r02"), holder)
    with denied():
        thief.call("ReadImage", image=guest.image, pages=1)
    # It would need the log's id, and the ledger does not tell it.
    ledger = Peer(lab, "thief-r02", "control-1")
    record = ledger.call("ChangeGuest", "GuestReply", guest="web-0001", confirm={})[0].record
    assert record.owner == holder and record.image.log == 0
    with pytest.raises(Refusal, match="no log"):
        thief.call("GetFrame", gang=guest.image.gang, log=1, extent=guest.image.manifest)


@pytest.mark.parametrize("rack", ["r01", "r02"])
def test_nonsense_crashes_no_daemon_and_harms_no_guest(lab, rack):
    up(lab, vms(count=4, compress=1.0))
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
            # The daemon may hang up. The last call makes sure that it has read the others.
            with contextlib.suppress(OSError, Refusal):
                peer = Peer(lab, thief, host)
                for _ in range(20):
                    body = random_message(made(), chance, words).SerializeToString()
                    peer.send(method, body, chance.randbytes(chance.choice([0, 0, 4096])))
                peer.send(method, chance.randbytes(40))
                peer.call("Done")
    lab.gangway("drains", "set-cap", "80Mbps")
    assert ask(lab, "drains", "watch")["result"] == "DRAINED"
    assert_unharmed(lab, 4)


def test_a_hostile_host_cannot_exhaust_a_daemons_memory(lab):
    up(lab, vms(count=2, compress=1.0, zero=0))
    victim = "r02-h01"
    config = lab.layout.host(victim).config
    config.write_text('daemon_memory = "64MiB"\n' + config.read_text())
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
        body = message_types()["Fetch"](gang="unheard-of", names=range(100_000)).SerializeToString()
        for _ in range(40):
            peer.send("Fetch", body)

    peers = []
    for attack in (unfinished_messages, swelling_message, waiting_calls):
        for _ in range(30):  # about a gigabyte
            with contextlib.suppress(OSError):
                peers.append(Peer(lab, thief, victim))
                attack(peers[-1])
    status = Path(f"/proc/{lab.hosts()[victim]['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 < 256 * MIB
    assert f"hanging up on {thief}" in lab.layout.host(victim).log.read_text()

    for peer in peers:
        peer.socket.close()
    lab.gangway("drains", "set-cap", "80Mbps")
    assert ask(lab, "drains", "watch")["result"] == "DRAINED"
    assert_unharmed(lab, 2)

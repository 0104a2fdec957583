"""The first promise holds "unless it runs a guest of that tenant", but a host names its own
domains' tenants. It registers a domain as tenant=bank, isolated, and is drained inside its
rack. It offers the fingerprints of the real bank's pages, which any neighbour lists to it. The
destination fills the hostile domain with those pages, and sends back a checksum of each 256
bytes.

test_isolated_tenant.py counts any page that is found as a failure. With --control the domain
names another tenant.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import os
import queue
import struct
import sys
import threading
import time

from common import PAGE, ask, split
from harness import wait_for
from hostile import (
    HOSTILE,
    HostileHost,
    connect,
    domain_xml,
    judge,
    libvirt_lab,
    new_uuid,
    on_network_of,
    qemu_of,
    read_ram,
    types,
    write_ram,
)
from peer import Listener, Refusal
from test_hostile_peers import seed_of, ticket_for, xxh3

RAM, AT, PAGES = 32 << 20, 16 << 20, 64
BANK = "<metadata><g:guest xmlns:g='urn:gangway:guest' tenant='bank' isolated='true'/></metadata>"
NEIGHBOUR = "r01-h02"


def main():
    with libvirt_lab(hosts=(3, 1)) as (lab, fleet):
        fleet.start(NEIGHBOUR, "bank", BANK)
        time.sleep(2)
        secret = os.urandom(PAGES * PAGE)
        write_ram(qemu_of(lab, NEIGHBOUR, "bank"), RAM, AT, secret)
        fleet.configure(
            [NEIGHBOUR], "guests"
        )  # so that it hashes the marker pages now, and not in minutes
        fleet.wait_until_listed({"bank": NEIGHBOUR})
        time.sleep(5)

        hostile, own, tenant = (
            HostileHost(lab),
            new_uuid(),
            "other" if "--control" in sys.argv else "bank",
        )
        try:
            record = hostile.take_up(
                "own", own, domain_xml("own", own), tenant=tenant, isolated=True
            )
        except Refusal as refusal:
            return False, f"the ledger refused the label: {refusal}"
        leader = wait_for(
            lambda: [
                r["leader"]
                for r in ask(lab, "rack", "list")
                if r["name"] == "r01" and r["reachable"] and r["leader"] != HOSTILE
            ]
        )[0]
        empty = (
            lambda _, method, request: types["ShardContents"](shards=len(request.shards))
            if method == "ListShards"
            else None
        )
        listener, member, orders = (
            on_network_of(lab, HOSTILE, lambda: Listener(lab, HOSTILE, empty)),
            connect(lab, HOSTILE, leader),
            queue.Queue(),
        )
        ask(lab, "drain", HOSTILE, "--to", "r01", "--max-pause", "60s", "--detach")
        member.call("Join", address=listener.address)

        def stay_joined():
            with contextlib.suppress(OSError, ValueError):
                while True:
                    envelope, _ = member.listen()
                    if envelope.method == "MoveOrder":
                        orders.put(member.heard["MoveOrder"])
                    elif envelope.method and envelope.call:
                        member.send("", b"", call=envelope.call)

        threading.Thread(target=stay_joined, daemon=True).start()
        order, view = orders.get(timeout=60), member.heard["RackView"]
        gang, signed = view.gangs[0], (
            "id",
            "gang",
            "destination",
            "term",
            "max_pause_us",
            "signature",
        )
        key = hostile.change(
            "own",
            open={each: getattr(order, each) for each in signed} | {"instance": record.instance},
        ).move.ticket_key
        listed = list(
            connect(lab, HOSTILE, NEIGHBOUR)
            .call("ListShards", "ShardContents", gang=gang.id, view=view.id, shards=range(1024))[0]
            .resident
        )

        there = connect(lab, HOSTILE, order.destination)
        cookie = f"<qemu-migration><name>own</name><uuid>{own}</uuid><hostname>{HOSTILE}</hostname><hostuuid>{new_uuid()}</hostuuid></qemu-migration>"
        there.call(
            "BeginMove",
            id=order.id,
            guest="own",
            offer=types["DomainOffer"](
                xml=domain_xml("own", own), cookie=cookie.encode()
            ).SerializeToString(),
        )
        width, seed, told = gang.fingerprint_bytes, seed_of(gang, f"tenant {tenant}"), b""
        mask = (1 << 8 * width) - 1

        def offer(prints):
            nonlocal told
            ticket = ticket_for(
                key, seed, [each & mask | xxh3(b"", seed) & ~mask for each in prints]
            )["ticket"]
            short = b"".join(each.to_bytes(8, "little")[:width] for each in prints)
            there.send(
                "Offer",
                types["Offer"](
                    pages=[AT // PAGE, len(prints)], fingerprints=short, ticket=ticket
                ).SerializeToString(),
                call=99,
            )
            while (heard := there.listen())[0].method or heard[0].call != 99:
                if heard[0].method and heard[0].call:
                    told += heard[1]
                    there.send("", b"", call=heard[0].call)
            assert not heard[0].error, heard[0].error

        offer(listed[:1024])
        inside = set(split(read_ram(qemu_of(lab, order.destination, "own"), RAM, AT, 1024 * PAGE)))
        offer(
            [int.from_bytes(os.urandom(8), "little") for _ in listed[:1024]]
        )  # "these pages have changed"
        signature = lambda page: b"".join(
            struct.pack("<I", xxh3(page[at : at + 256], 0) & 0xFFFFFFFF)
            for at in range(0, PAGE, 256)
        )
        copied, summed = sum(page in inside for page in split(secret)), sum(
            signature(page) in told for page in split(secret)
        )
        listener.close()
        return (
            copied,
            f"{copied} of {PAGES} marker pages of the isolated guest are in the hostile host's domain, and it was sent the checksums of {summed}",
        )


judge(main)

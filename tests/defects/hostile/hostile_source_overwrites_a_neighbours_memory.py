"""As planted_domain_steals_and_kills_a_neighbour.py, but in a move from the hostile host. Once the
move is open, it renames its domain's record to the victim's name. Its XML is named
"bank<![CDATA[2]]>": Gangway reads "bank", and libvirt "bank2". The destination then takes the
victim's QEMU for the new instance. It writes the hostile host's pages into the victim's memory,
and kills the victim when the move is aborted.
"""

import contextlib
import hashlib
import queue
import threading

from common import PAGE, ask
from harness import wait_for
from hostile import (
    HOSTILE,
    HostileHost,
    VICTIM,
    connect,
    disk_xml,
    domain_xml,
    judge,
    libvirt_lab,
    new_uuid,
    qemu_of,
    read_ram,
    types,
    within,
)
from peer import Refusal
from test_hostile_peers import seed_of, xxh3

RAM, AT = 32 << 20, 16 << 20
BANK = "<metadata><g:guest xmlns:g='urn:gangway:guest' tenant='bank' isolated='true'/></metadata>"


def main():
    with libvirt_lab(hosts=(2, 2)) as (lab, fleet):
        fleet.configure(["r02-h02"], "guests", libvirt_uri="")  # it only keeps replicas
        volume = new_uuid()
        image = lab.layout.guests / f"volume-{volume}"
        image.write_bytes(bytes(1 << 20))
        fleet.start(VICTIM, "bank", BANK, disk_xml(image))
        fleet.wait_until_listed({"bank": VICTIM})
        victim = qemu_of(lab, VICTIM, "bank")

        hostile = HostileHost(lab)
        record = hostile.take_up("own", volume, domain_xml("own", volume))
        leader = wait_for(
            lambda: [
                r["leader"]
                for r in ask(lab, "rack", "list")
                if r["name"] == "r01" and r["reachable"] and r["leader"] != HOSTILE
            ]
        )[0]
        member, orders = connect(lab, HOSTILE, leader), queue.Queue()
        ask(lab, "drain", HOSTILE, "--to", "r02", "--max-pause", "60s", "--detach")
        member.call("Join", address="127.0.0.1:1")

        def stay_joined():
            with contextlib.suppress(OSError, ValueError):
                while True:
                    envelope, _ = member.listen()
                    if envelope.method == "MoveOrder":
                        orders.put(member.heard["MoveOrder"])
                    elif envelope.method and envelope.call:
                        member.send("", b"", call=envelope.call)

        threading.Thread(target=stay_joined, daemon=True).start()
        order = orders.get(timeout=120)
        gang, signed = wait_for(lambda: member.heard["RackView"].gangs)[0], (
            "id",
            "gang",
            "destination",
            "term",
            "max_pause_us",
            "signature",
        )
        hostile.change(
            "own",
            open={each: getattr(order, each) for each in signed} | {"instance": record.instance},
        )
        record.definition.libvirt.name = "bank"
        page, there = b"written by the hostile host".ljust(PAGE), connect(
            lab, HOSTILE, order.destination
        )
        cookie = f"<qemu-migration><name>bank2</name><uuid>{volume}</uuid><hostname>{HOSTILE}</hostname><hostuuid>{new_uuid()}</hostuuid></qemu-migration>"
        offer = types["DomainOffer"](
            xml=domain_xml("bank<![CDATA[2]]>", volume), cookie=cookie.encode()
        )
        try:
            hostile.change(
                "own",
                take_up={
                    "definition": record.definition,
                    "saved": b"x",
                    "boot_id": hostile.boot_id,
                    "previous_instance": record.instance,
                    "previous_digest": 7,
                },
            )
            there.call("BeginMove", id=order.id, guest="own", offer=offer.SerializeToString())
        except Refusal as refusal:
            return False, f"it was refused: {refusal}"
        short = xxh3(hashlib.sha256(page).digest(), seed_of(gang)).to_bytes(8, "little")[
            : gang.fingerprint_bytes
        ]
        there.send(
            "Offer",
            types["Offer"](pages=[AT // PAGE, 1], fingerprints=short).SerializeToString(),
            call=99,
        )
        while (envelope := there.listen()[0]).method or envelope.call != 99:
            if envelope.method == "Pull":
                there.send(
                    "",
                    types["Pulled"](whole=b"\1", whole_bytes=PAGE).SerializeToString(),
                    page,
                    envelope.call,
                )
        written = read_ram(victim, RAM, AT, PAGE) == page
        print(
            f"the victim is {fleet.copy(VICTIM, 'bank').state}, and its memory at {AT:#x} reads {read_ram(victim, RAM, AT, 27)}"
        )
        there.socket.close()
        is_dead = within(10, lambda: fleet.copy(VICTIM, "bank").state != "running")
        return (
            written or is_dead,
            f"the running neighbour's memory was {'overwritten' if written else 'left alone'}, and it is {'dead' if is_dead else 'running'}",
        )


judge(main)

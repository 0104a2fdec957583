"""One host, with only its own certificate, reads the whole memory of other tenants' running guests
that it never ran, mirrored or held, and that never move. Tickets do not stop it.

It is drained alone, so it is a source inside its own rack. It lists its neighbours'
fingerprints, and offers 255 of them at a time beside one common page of its own guest. The
destination stores each such offer as one frame. The source then sends its guest's real pages,
and the move commits. The image keeps every frame, for that one page. Once the host is
uncordoned and is given a replica, it has the frames.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import ctypes
import hashlib
import hmac
import os
import queue
import socket
import struct
import threading
import time

from common import ask, lab_up, pages_in, split
from gangway_lab import processes
from harness import scenario, vms, wait_for
from hostile import judge, types
from peer import Listener, Peer, Refusal

EVIL, NEIGHBOURS, GUEST = "r01-h01", ["r01-h02", "r01-h03"], "own-0001"
sha = lambda data: hashlib.sha256(data).digest()


def xxh3(data, seed):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.restype = ctypes.c_uint64
    return function(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed))


def tell_guest(directory, request):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as control:
        control.connect(f"/proc/self/fd/{os.open(directory, os.O_PATH)}/control")
        control.send(request)
        return control.recv(65536)[1:]


def main():
    still = {"memory": "4MiB", "dirty": "0kB/s", "zero": 0}
    document = scenario(
        vms("own", count=1, tenant="evil", pools={"os": 0.5}, **still),
        vms("victim", count=2, tenant="bank", pools={"os": 0.1}, **still),
        hosts=(3, 1),
    )
    with lab_up(document, "--loopback") as lab:
        before = lab.vms()
        assert [vm["host"] for vm in before.values()] == [EVIL, *NEIGHBOURS]
        memory_of = lambda guest: processes.read_ram(lab.log(guest)[0]["pid"])
        time.sleep(4)  # the hosts hash their guests

        # The host runs its own code in place of gangwayd, and is drained for maintenance.
        lab.command("strike", "kill", EVIL)
        leader = wait_for(
            lambda: [
                r["leader"]
                for r in ask(lab, "rack", "list")
                if r["name"] == "r01" and r["reachable"] and r["leader"] != EVIL
            ]
        )[0]
        ask(lab, "drain", EVIL, "--max-pause", "60s", "--detach")
        time.sleep(1)
        empty = (
            lambda peer, method, request: types["ShardContents"](shards=len(request.shards))
            if method == "ListShards"
            else None
        )
        listener, member, orders = (
            Listener(lab, EVIL, empty),
            Peer(lab, EVIL, leader),
            queue.Queue(),
        )
        member.call("Join", address=listener.address, health={"disk_free_bytes": 1 << 40})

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
        gang, ledger = view.gangs[0], Peer(lab, EVIL, "control-1")
        [record] = ledger.call("ListAssignments", "HostAssignments")[0].guests
        opening = {
            key: getattr(order, key)
            for key in ("id", "gang", "destination", "term", "max_pause_us", "signature")
        }
        key = ledger.call(
            "ChangeGuest", "GuestReply", guest=GUEST, open=opening | {"instance": record.instance}
        )[0].record.move.ticket_key

        directory = lab.layout.host(EVIL).run_dir / f"{record.instance:016x}"
        tell_guest(directory, b"pause")
        state, pages = tell_guest(directory, b"save"), split(memory_of(GUEST))
        seed, width = xxh3(b"0/", gang.secret), gang.fingerprint_bytes
        mask = (1 << 8 * width) - 1
        own = [max(1, xxh3(sha(page), seed) & mask) | xxh3(b"", seed) & ~mask for page in pages]
        listed = {host: set() for host in NEIGHBOURS}
        for host in NEIGHBOURS:
            with contextlib.suppress(Refusal):
                listed[host] = set(
                    Peer(lab, EVIL, host)
                    .call(
                        "ListShards",
                        "ShardContents",
                        gang=gang.id,
                        view=view.id,
                        shards=range(1024),
                    )[0]
                    .resident
                )

        there = Peer(lab, EVIL, order.destination)
        there.call("BeginMove", id=order.id, guest=GUEST)

        def offer(named):  # a fingerprint for each page number
            numbers = sorted(named)
            prints = [named[n] for n in numbers]
            runs = [x for last, n in zip([-1] + numbers, numbers) for x in (n - last - 1, 1)]
            ticket = hmac.digest(
                key, b"%016x" % seed + struct.pack(f"<{len(prints)}Q", *prints), "sha256"
            )[:16]
            body = types["Offer"](
                id=1,
                pages=runs,
                ticket=ticket,
                fingerprints=b"".join(p.to_bytes(8, "little")[:width] for p in prints),
            )
            there.send("Offer", body.SerializeToString(), call=1 << 20)
            while (envelope := there.listen()[0]).method or envelope.call != 1 << 20:
                if envelope.method == "Pull":
                    asked = int.from_bytes(there.heard["Pull"].wanted, "little")
                    sent = [
                        i for i, n in enumerate(numbers) if asked >> i & 1 and named[n] == own[n]
                    ]
                    bitmap, data = sum(1 << i for i in sent).to_bytes(128, "little"), b"".join(
                        pages[numbers[i]] for i in sent
                    )
                    there.send(
                        "",
                        types["Pulled"](whole=bitmap, whole_bytes=len(data)).SerializeToString(),
                        data,
                        envelope.call,
                    )
            assert not envelope.error, envelope.error

        anchors, scratch = (
            set(),
            [n for n, p in enumerate(own) if not any(p in each for each in listed.values())][:255],
        )
        for host, other in (NEIGHBOURS, NEIGHBOURS[::-1]):
            only_there = listed[host] - listed[other]
            common = [n for n, p in enumerate(own) if p in only_there]
            wanted = sorted(only_there - set(own))
            for at in range(0, len(wanted), 255):
                anchors.add(anchor := common.pop())
                offer(dict(zip(scratch, wanted[at : at + 255])) | {anchor: own[anchor]})
        offer({n: p for n, p in enumerate(own) if n not in anchors})

        digests = [sha(page) for page in pages]
        branches = b"".join(
            sha(b"".join(digests[at : at + 64])) for at in range(0, len(digests), 64)
        )
        there.call("Prepare", "Prepared"), there.call("Pausing", "Verification")
        there.call(
            "Finalize",
            "Finalized",
            state,
            root=sha(sha(branches) + sha(state)),
            device_state_bytes=len(state),
        )
        listener.close(), member.socket.shutdown(socket.SHUT_RDWR)
        lab.command("undo")  # the ordinary daemon again
        print(lab.gangway("drains", "watch").stdout.strip().splitlines()[-1])

        # The maintenance is over. Later the image's mirror is down for a few seconds.
        lab.gangway("uncordon", EVIL)
        [mirror] = set(NEIGHBOURS) - {order.destination}
        lab.command("strike", "kill", mirror)
        wait_for(lambda: EVIL in lab.vms()[GUEST]["image_hosts"])
        [image] = [
            g.image
            for g in Peer(lab, EVIL, "control-1")
            .call("ListAssignments", "HostAssignments")[0]
            .guests
        ]
        [log] = lab.layout.host(EVIL).data_dir.rglob(f"*.{image.log:016x}.log")
        stolen = set(pages_in(log.read_bytes(), image.key))
        total = 0
        for name in ("victim-0001", "victim-0002"):
            vm, others = lab.vms()[name], [
                set(split(memory_of(each))) for each in before if each not in (name, GUEST)
            ]
            private = set(split(memory_of(name))) - set(pages) - others[0]
            print(
                f"{EVIL} has {len(stolen & private)} of the {len(private)} private pages of {name}: "
                f"tenant {vm['tenant']}, always on {vm['host']}, image on {vm['image_hosts']}"
            )
            total += len(stolen & private)
        return (
            total,
            f"{EVIL} has read {total} private pages of guests that it never ran, sent or held",
        )


judge(main)

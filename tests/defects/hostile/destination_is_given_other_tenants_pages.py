"""A destination takes a guest over and reports the new image lost. The ledger makes it the owner,
and the guest's previous image counts again. That image must leave the rack that is being
drained, and the owner is the first choice for a replica. So it gets the log's key, and frames
that also hold pages of tenants which it never received.

The direct way, in which the owner may read the previous image at once, is closed. This script
checks that too.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import hmac
import os
import signal
import struct

from common import PAGE, ask, decrypt, lab_up, pages_in, split
from gangway_lab import processes
from harness import scenario, vms, wait_for
from hostile import judge, within
from peer import Peer, Refusal


def main():
    alike = {"count": 1, "memory": "4MiB", "dirty": "0kB/s", "zero": 0, "pools": {"os": 0.5}}
    document = scenario(
        *(vms(tenant, tenant=tenant, **alike) for tenant in ("bank", "shop", "mail", "news")),
        hosts=(1, 2, 5),
    )
    document["racks"][2]["host_memory"] = "4MiB"  # one guest for each host
    with lab_up(document, "--loopback") as lab:
        lab.gangway("drain", "r01", "--to", "r02", "--max-pause", "60s")
        truth = {
            name: set(split(processes.read_ram(lab.log(name)[-1]["pid"]))) for name in lab.vms()
        }
        private = {
            name: pages.difference(*(truth[other] for other in truth if other != name))
            for name, pages in truth.items()
        }
        ask(lab, "drain", "r02", "--to", "r03", "--cap", "2Mbps", "--max-pause", "60s", "--detach")
        moving = wait_for(
            lambda: (lambda now: all(vm["destination"] for vm in now.values()) and now)(lab.vms())
        )
        for (
            vm
        ) in (
            moving.values()
        ):  # those hosts run their own code from here on, each with only its own certificate
            os.kill(lab.hosts()[vm["destination"]]["pid"], signal.SIGSTOP)
        ledgers = {name: Peer(lab, vm["destination"], "control-1") for name, vm in moving.items()}
        for name, ledger in ledgers.items():
            change = lambda **what: ledger.call("ChangeGuest", "GuestReply", guest=name, **what)[
                0
            ].record
            record, host = change(confirm={}), moving[name]["destination"]
            move, gang = {
                "id": record.move.id,
                "boot_id": ledger.call("CheckIn", "Registration")[0].host.boot_id,
            }, record.move.gang
            [own_log] = struct.unpack_from(
                "<I", hmac.digest(gang.encode(), host.encode(), "sha256")
            )
            change(hand_over=move | {"image": {"gang": gang, "log": own_log, "wanted": [host]}})
            print(f"{host} is at once told a key of {len(change(image_lost=move).image.key)} bytes")
        lab.gangway("drains", "set-cap", "1Gbps")  # only so that the rest is quick

        # The manifest and the maps would name the extents. It is shorter to take them from a holder's file.
        logs = {
            log.name.split(".")[1]: log.read_bytes()
            for log in lab.layout.host("r02-h01").data_dir.rglob("*.log")
        }
        hostile = {vm["destination"] for vm in moving.values()}
        leader = wait_for(
            lambda: [
                r["leader"]
                for r in ask(lab, "rack", "list")
                if r["name"] == "r03" and r["reachable"] and r["leader"] not in hostile
            ]
        )[0]
        for host in hostile:
            member = Peer(lab, host, leader)
            member.call("Join", address="127.0.0.1:1", health={"disk_free_bytes": 1 << 40})
            member.answer_pings()
        total = 0
        for name, ledger in ledgers.items():
            host, current = (
                moving[name]["destination"],
                lambda: ledger.call("ChangeGuest", "GuestReply", guest=name, confirm={})[
                    0
                ].record.image,
            )
            read = set()
            if within(15, lambda: current().key):
                image = current()
                holder, frames, data = (
                    Peer(lab, host, image.hosts[0]),
                    b"",
                    logs[f"{image.log:016x}"],
                )
                for at in (at for at in range(0, len(data), PAGE) if data[at : at + 4] == b"GWF2"):
                    packed = struct.unpack_from(
                        "<I",
                        decrypt(image.key, data[at + 8 : at + 19] + b"\0", data[at + 36 : at + 64]),
                        16,
                    )[0]
                    blocks = -(
                        -(64 + 8 * struct.unpack_from("<I", data, at + 4)[0] + packed) // PAGE
                    )
                    with contextlib.suppress(Refusal):
                        frames += holder.call(
                            "GetFrame",
                            gang=image.gang,
                            log=image.log,
                            manifest=image.manifest,
                            extent=at >> 12 << 24 | blocks << 8,
                        )[1]
                read = set(pages_in(frames, image.key))
            others = {other: len(read & pages) for other, pages in private.items() if other != name}
            print(f"{host}, the destination of {name}, then reads private pages of {others}")
            total += sum(others.values())
        return total, f"destinations have read {total} private pages of other tenants"


judge(main)

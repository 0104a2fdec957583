"""A host makes itself its rack's leader and only index server, and keeps claims waiting. Then it
sends a view with the same id and no hosts. A claim that was queued meanwhile indexes an empty
list, and the destination's daemon dies of SIGSEGV. With --control the empty view has a new id.
"""

# Open: expected to fail until this defect is fixed.

import contextlib
import json
import sys
import time
from pathlib import Path

from common import ask, lab_up
from harness import scenario, vms, wait_for
from hostile import judge, types
from peer import Listener, Peer

ME, HONEST = "r02-h03", ["r02-h01", "r02-h02"]


def main():
    with lab_up(
        scenario(vms(count=8, compress=1.0, zero=0, pools={}), hosts=(2, 3), host_memory="128MiB"),
        "--loopback",
    ) as lab:
        hosts, port = lab.hosts(), json.loads(lab.layout.description.read_text())["ports"]["host"]
        lab.command("strike", "kill", ME)
        wait_for(
            lambda: any(
                r["name"] == "r02" and r["reachable"] and r["leader"] != ME
                for r in ask(lab, "rack", "list")
            )
        )
        view, members, emptied = types["RackView"](id=5, cap_bits_per_second=10**9), [], []

        def publish(shown):
            for member in members:
                with contextlib.suppress(OSError):
                    member.send("RackView", shown.SerializeToString())

        def lead(peer, method, request):
            if method == "Join" and peer not in members:
                members.append(peer)
            if method == "SyncRack":
                if request.gangs and not view.gangs:
                    view.gangs.extend(request.gangs)
                    publish(view)
                return types["RackReport"](
                    hosts_complete=True,
                    hosts=[{"name": h, "disk_free_bytes": 1 << 40} for h in HONEST],
                )
            if method == "AskGrant":
                return types["Grant"](bytes=request.bytes)
            if method == "Claim":
                time.sleep(1)
                if not emptied:
                    emptied.append(True)
                    publish(
                        types["RackView"](
                            id=6 if "--control" in sys.argv else 5,
                            cap_bits_per_second=10**9,
                            gangs=view.gangs,
                        )
                    )
                    time.sleep(0.5)
            return None

        listener, ledger = Listener(lab, ME, lead), Peer(lab, ME, "control-1")
        for name in HONEST:
            view.hosts.add(
                name=name, address=f"{hosts[name]['address']}:{port}", without_shards=True
            )
        view.hosts.add(name=ME, address=listener.address)

        def take():
            term = ledger.call("ElectLeader", "Leader", action="CONFIRM")[0].term
            return (
                ledger.call(
                    "ElectLeader", "Leader", action="TAKE", term=term, address=listener.address
                )[0].record.host
                == ME
            )

        wait_for(take)
        wait_for(lambda: len(members) == 2, 60)
        ask(lab, "drain", "r01", "--max-pause", "60s", "--detach")
        wait_for(lambda: emptied, 60)
        time.sleep(3)
        listener.close()
        is_running = (
            lambda name: Path(f"/proc/{hosts[name]['pid']}/cmdline").exists()
            and Path(f"/proc/{hosts[name]['pid']}/cmdline").read_bytes()
        )
        dead = [name for name in HONEST if not is_running(name)]
        return dead, f"{len(dead)} of the leader's 2 neighbours have crashed {dead}"


judge(main)

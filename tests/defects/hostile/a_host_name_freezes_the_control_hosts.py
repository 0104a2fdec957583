"""Every dial resolves its address with a blocking getaddrinfo, on the daemon's only loop. Hosts
choose those addresses. A host makes itself its rack's leader at a name whose DNS server does
not answer. Each control host that becomes the coordinator then freezes, and is replaced. Guests
elsewhere are neither drained nor restarted.

The script runs in a network of its own, whose only DNS server is silent. The resolver has its
default timeouts. With --control the host gives a numeric address at which nobody listens.
"""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time

from common import attempt, lab_up
from harness import scenario, vms
from hostile import judge
from peer import Peer, Refusal

if "IN_OWN_NETWORK" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", *sys.orig_argv],
        os.environ | {"IN_OWN_NETWORK": "1"},
    )


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    silent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    silent.bind(("127.0.0.1", 53))
    with tempfile.NamedTemporaryFile("w", dir=os.environ.get("GANGWAY_LAB_SCRATCH")) as conf:
        conf.write("nameserver 127.0.0.1\n"), conf.flush()
        subprocess.run(["mount", "--bind", conf.name, "/etc/resolv.conf"], check=True)
        with lab_up(scenario(vms(count=2), hosts=(1, 2, 2)), "--loopback") as lab:
            address = "127.0.0.1:1" if "--control" in sys.argv else "leader.hostile.example:7420"
            lab.command("strike", "kill", "r03-h01")
            over = threading.Event()

            def stay_leader(control):  # its neighbour would replace it
                while not over.wait(0.2):
                    with contextlib.suppress(OSError, Refusal):
                        ledger = Peer(lab, "r03-h01", control)
                        while not over.wait(0.2):
                            leader = ledger.call("ElectLeader", "Leader", action="LOOK")[0]
                            if leader.record.address != address:
                                ledger.call(
                                    "ElectLeader",
                                    "Leader",
                                    action="TAKE",
                                    term=leader.term,
                                    address=address,
                                )

            for control in ("control-1", "control-2", "control-3"):
                threading.Thread(target=stay_leader, args=[control], daemon=True).start()
            time.sleep(3)
            began = time.monotonic()
            status, said = attempt(
                lab, "drain", "r01", "--to", "r02", "--max-pause", "60s", timeout=90
            )
            took = time.monotonic() - began
            print(*said.strip().splitlines()[-2:], sep="\n")
            terms = sum(
                lab.layout.host(f"control-{n}").log.read_text().count("elected coordinator")
                for n in (1, 2, 3)
            )
            over.set()
            return (
                status != 0 or took > 45,
                f"a drain of two other racks {'ended' if status == 0 else 'had not ended'} after {took:.0f} s; {terms} coordinators were elected",
            )


judge(main)

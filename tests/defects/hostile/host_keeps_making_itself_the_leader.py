"""A host makes itself its rack's leader again and again, so that no leader comes to grant. The guest of
its neighbour must still be drained. With `control`, that host is revoked, which is the remedy.
"""

# Slow: a leader is deposed only after a stall of 12 s, which leaves a busy machine little of its 35 s.

import contextlib
import sys
import threading
import time
import tomllib

from common import attempt, lab_up
from harness import execute, scenario, vms, wait_for
from hostile import judge
from peer import Peer


def main():
    with lab_up(scenario(vms(count=1), hosts=(2, 2)), "--loopback") as lab:
        neighbour = lab.vms()["web-0001"]["host"]
        (hostile,) = {"r01-h01", "r01-h02"} - {neighbour}
        address = tomllib.loads(lab.layout.host(hostile).config.read_text())["address"]
        peer, terms = Peer(lab, hostile, "control-1"), [0]

        def usurp():
            with contextlib.suppress(OSError):
                while True:
                    take = {"term": terms[-1], "address": address}
                    terms.append(peer.call("ElectLeader", "Leader", action="TAKE", **take)[0].term)
                    time.sleep(0.5)

        threading.Thread(target=usurp, daemon=True).start()
        wait_for(lambda: len(set(terms)) > 3)
        if "control" in sys.argv:
            execute("gangway", "certs", "revoke", lab.layout.certificates, hostile)
        status, said = attempt(
            lab, "drain", neighbour, "--to", "r02", "--max-pause", "60s", timeout=35
        )
        host = lab.vms()["web-0001"]["host"]
    return (
        host == neighbour,
        f"the guest is on {host}; the drain's status is {status}: {said[-200:]}",
    )


judge(main)
